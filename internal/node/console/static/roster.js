// The roster in force, from pool.json, and those before it.

import { foreign, h } from './dom.js';

export class Roster {
  #file;
  #earlier = new Map();

  constructor({ founding, amendments }) {
    this.#file = { founding, amendments: amendments ?? [] };
    this.settings = founding.settings;
    this.version = 1;
    this.format = founding.format;
    this.members = new Map(founding.members.map((m) => [m.party, m]));
    for (const a of amendments ?? []) {
      for (const region of a.remove ?? []) this.members.delete(`agent-${region}`);
      for (const m of a.enrol ?? []) this.members.set(m.party, m);
      this.settings = a.settings ?? this.settings;
      this.version = a.version;
      this.format = a.format ?? this.format;
    }
    this.regions = [...this.members.values()].filter((m) => m.party.startsWith('agent-'))
      .map((m) => ({ id: Number(m.party.slice('agent-'.length)), name: m.name, buses: m.territory.buses.length, ties: m.territory.ties ?? [] }))
      .sort((a, b) => a.id - b.id);
    this.position = new Map(this.regions.map((r, i) => [r.id, i]));
    this.links = this.#links();
    const named = (kind) => new Map([...this.members.values()].flatMap((m) => m.names?.[kind] ?? []).map(({ id, name }) => [id, name]));
    this.names = { buses: named('buses'), generators: named('generators'), branches: named('branches') };
    this.tieEnds = new Map(this.regions.flatMap((r) => r.ties).map((tie) => [tie.branch, [tie.from, tie.to]]));
  }

  // of is the roster under which a dispatch was signed. Its regions and equipment may have had other names then.
  of(market) {
    const version = market?.summary.roster_version;
    if (!(version < this.version)) return this;
    const { founding, amendments } = this.#file;
    if (!this.#earlier.has(version)) this.#earlier.set(version, new Roster({ founding, amendments: amendments.filter((a) => a.version <= version) }));
    return this.#earlier.get(version);
  }

  // holder is the member that last enrolled a key. Its place may since have gone to another company.
  holder(party, key) {
    const { founding, amendments } = this.#file;
    return [...founding.members, ...amendments.flatMap((a) => a.enrol ?? [])].findLast((m) => m.party === party && m.keys.message === key);
  }

  // hasHad is whether a region is a member, or ever was.
  hasHad(region) {
    return Boolean(this.region(region)) || this.#file.amendments.some((a) => a.remove?.includes(region));
  }

  // A link stands for all the ties between the regions at two positions.
  #links() {
    return this.regions.flatMap((region, a) =>
      [...Map.groupBy(region.ties, (tie) => this.position.get(tie.neighbour))]
        .filter(([b]) => b > a).map(([b, ties]) => ({ a, b, ties: ties.length })));
  }

  region(id) {
    return this.regions[this.position.get(id)];
  }

  // title always has the number, as a member may take any name it likes.
  title(id) {
    const name = this.region(id)?.name;
    return [`Region ${id}`, name ? [' · ', foreign(name)] : []];
  }

  plainTitle(id) {
    return h('span', this.title(id)).textContent;
  }

  #territory(region) {
    return this.members.get(`agent-${region}`)?.territory;
  }

  regionOfBus(bus) {
    return this.regions.find((r) => this.#territory(r.id).buses.includes(bus))?.id;
  }

  generatesAt(region, bus) {
    return Boolean(this.#territory(region)?.generator_buses?.includes(bus));
  }

  findBus(search) {
    return search.best('buses', this.regions.flatMap((r) => this.#territory(r.id).buses).map((id) => [id, this.names.buses.get(id)]));
  }

  findRegion(search) {
    return search.best('regions', this.regions.map((r) => [r.id, r.name]));
  }

  // Equipment goes by its name if it has one, but keeps its number, as a region does.
  #called(kind, noun, id, place) {
    const name = this.names[kind].get(id);
    return name ? [foreign(name), h('span.quiet', ` · ${noun.toLowerCase()} ${id}`)] : [`${noun} ${id}`, place ? h('span.quiet', ' ', place) : []];
  }

  bus(id) {
    return this.#called('buses', 'Bus', id);
  }

  generator(id, bus) {
    return this.#called('generators', 'Generator', id, this.names.buses.has(bus) && ['at ', foreign(this.names.buses.get(bus))]);
  }

  branch(id) {
    const ends = this.tieEnds.get(id)?.map((bus) => this.names.buses.get(bus));
    return this.#called('branches', 'Branch', id, ends?.every(Boolean) && [foreign(ends[0]), ' – ', foreign(ends[1])]);
  }

  // limit names a rating, an interface, or a pair: one branch for the loss of another, or of several.
  limit({ branch, contingency, named_contingency: named, interface: id }) {
    if (named) return [this.branch(branch), `, for named contingency ${named}`, this.#named(named)?.name ? [' ', foreign(this.#named(named).name)] : []];
    return id ? `Interface ${id}` : [this.branch(branch), contingency ? [', for the loss of ', this.branch(contingency)] : []];
  }

  // lostIn lists the branches that a limit's contingency loses.
  lostIn({ contingency, named_contingency: named }) {
    return contingency ? [contingency] : this.#named(named)?.branches ?? [];
  }

  #named(number) {
    return this.settings.market?.named_contingencies?.[number - 1];
  }

  // touches is whether a limit is on one of a region's lines or ties, or on an interface that has one.
  touches(region, { branch, interface: id }) {
    const { lines, ties } = this.#territory(region) ?? {};
    const branches = id ? this.settings.market?.interfaces?.find((f) => f.interface === id)?.branches?.map(Math.abs) ?? [] : [branch];
    return branches.some((b) => lines?.includes(b) || ties?.some((tie) => tie.branch === b));
  }

  // consoleOf is a replica's own console, if it has enrolled a web address.
  consoleOf(replica) {
    const address = this.members.get(`replica-${replica}`)?.api;
    return /^https?:\/\//.test(address) ? address : undefined;
  }

  // opensMs is when the clock opens an interval; undefined if it runs on demand.
  opensMs(interval) {
    const { start_ms, period_ms } = this.settings;
    return period_ms ? start_ms + (interval - 1) * period_ms : undefined;
  }

  intervalAt(ms) {
    const { start_ms, period_ms } = this.settings;
    return period_ms ? Math.floor((ms - start_ms) / period_ms) + 1 : undefined;
  }

  // binding lists a dispatch's binding limits, dearest first. A tie has a flow:
  // the regions that the power goes from and to.
  binding(regions) {
    return regions.flatMap(({ region, binding }) => binding.map((line) => {
      // A tie is listed where it starts, and a positive price means full from there.
      const neighbour = this.region(region)?.ties.find((t) => t.branch === line.branch)?.neighbour;
      return { ...line, region, flow: neighbour && (line.shadow_price > 0 ? [region, neighbour] : [neighbour, region]) };
    })).sort((a, b) => Math.abs(b.shadow_price) - Math.abs(a.shadow_price));
  }
}
