# A reserve number keeps its meaning, and an input of unknown meaning is asked for again

Format 5 has deleted this: see [inputs by permanent numbers](inputs-by-permanent-numbers.md).

## The problem

Inputs give a reserve product by its place in the pool's list. If an amendment moves it, a file does not show whether its author has renumbered it.

## The options

| option | what became of it |
| --- | --- |
| Read each number as it stands, as format 3's program did. | An obligation passed to another product, in silence. |
| Have each figure follow its product, and guess which rows were renumbered. | Built, in about 200 lines. Tests on real processes found [six ways](../bugs/inputs/figures-followed-the-wrong-product.md) to a wrong dispatch, after two had been mended. [The patch](doubts-following.patch) takes it out. |
| Name products in the files. | Not built. Every feed would change, and zones have no names. |
| Decline to change a number's meaning. **Chosen.** | A retired product keeps its place in the list. |

`propose` and `consent` decline under every format, and an amendment needs over two thirds of the consents. It is no rule of a roster, since older pools have such amendments.

## Doubt

Where an older program has changed a meaning, or equipment has no name to go by, the input's [claim](claims.md) is doubted. To let it lapse would be a guess too: the pool would buy too little reserve, or load an open line.
So the region is warned at once, and sits out from the input's interval. A later input settles the doubt if it states the same figures, for the old number and for any to which the subject has moved.
A feed that writes the same row again settles nothing.
