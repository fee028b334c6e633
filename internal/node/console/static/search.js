// @ts-check
// What a search box is given: a number, a part of a name, or a thing as the pages write it.

const kinds = new Map(Object.entries({
  bus: 'buses', generator: 'generators', gen: 'generators', unit: 'generators',
  branch: 'branches', line: 'branches', tie: 'branches', interface: 'interfaces', region: 'regions',
}));

export class Search {
  /**
   * These all find bus 32: "32", "Bus 32", "harb" and "Harbour · bus 32".
   * @param {string} given
   */
  constructor(given) {
    this.text = given.trim().toLowerCase();
    const [, noun = '', id] = this.text.match(/(?:^|· *)([a-z]+) *(\d+)\b/) ?? [];
    this.kind = kinds.get(noun);
    this.bare = /^\d+$/.test(this.text);
    this.id = this.kind ? Number(id) : this.bare ? Number(this.text) : undefined;
  }

  /** @param {string} kind @param {number | undefined} id */
  numbers(kind, id) {
    return id !== undefined && id === this.id && (this.bare || kind === this.kind);
  }

  /**
   * A name may look like another's number, so such a search has to be the whole of it.
   * @param {string | undefined} name
   */
  names(name) {
    return Boolean(this.text && !this.bare && (this.kind ? name?.toLowerCase() === this.text : name?.toLowerCase().includes(this.text)));
  }

  /**
   * best is the ID of one thing of a kind: by its number, its whole name, or a part of that.
   * @param {string} kind @param {[id: number, name?: string][]} all
   */
  best(kind, all) {
    return (all.find(([id]) => this.numbers(kind, id)) ?? all.find(([, name]) => name?.toLowerCase() === this.text) ?? all.find(([, name]) => this.names(name)))?.[0];
  }
}
