"""Ed25519 verification (RFC 8032), and the key aggregation of docs/formats.md.

Only public values pass through here, so nothing need take constant time.
"""
from functools import cache
from hashlib import sha512

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
ZERO = (0, 1, 1, 0)


def add(p, q):
    a, b = (p[1] - p[0]) * (q[1] - q[0]), (p[1] + p[0]) * (q[1] + q[0])
    c, d = 2 * D * p[3] * q[3], 2 * p[2] * q[2]
    e, f, g, h = (b - a) % P, (d - c) % P, (d + c) % P, (b + a) % P
    return e * f % P, g * h % P, f * g % P, e * h % P


def combine(terms):
    """The sum of scalar times point, with one chain of doublings for all."""
    total = ZERO
    for bit in reversed(range(253)):
        total = add(total, total)
        for scalar, point in terms:
            if scalar >> bit & 1:
                total = add(total, point)
    return total


@cache
def decode(key):
    sign, y = divmod(int.from_bytes(key, "little"), 2**255)
    xx = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    root = pow(xx, (P + 3) // 8, P)
    for x in (root, root * pow(2, P // 4, P) % P):
        if x * x % P == xx and y < P:
            x = x if x % 2 == sign else P - x
            return x, y, 1, x * y % P
    raise ValueError("a key is not on the curve")


def encode(point):
    x, y = (c * pow(point[2], -1, P) % P for c in point[:2])
    return (y + (x % 2 << 255)).to_bytes(32, "little")


def scalar_of(data):
    return int.from_bytes(sha512(data).digest(), "little") % ORDER


BASE = decode((4 * pow(5, -1, P) % P).to_bytes(32, "little"))


@cache
def verify(key, message, signature):
    """All three arguments are hexadecimal."""
    key, message, signature = map(bytes.fromhex, (key, message, signature))
    r, s = signature[:32], int.from_bytes(signature[32:], "little")
    if len(signature) != 64 or s >= ORDER:
        return False
    return encode(combine([(s, BASE), (-scalar_of(r + key + message) % ORDER, decode(key))])) == r


@cache
def seal_key(keys):
    keys = [bytes.fromhex(key) for key in keys]
    listed = sha512(b"tieline/musig/list/v1\0" + b"".join(keys)).digest()
    return encode(combine([(scalar_of(b"tieline/musig/coefficient/v1\0" + listed + key), decode(key)) for key in keys])).hex()
