"""Verification of BLS12-381 aggregate signatures: signatures in G1, keys in G2.

It is written to be short, with affine points (None is zero) and the Tate pairing,
and makes up for the cost by checking all of a record's signatures in one batch.
"""
import secrets
from functools import cache, reduce
from hashlib import sha256

SEED = -0xD201000000010000
ORDER = SEED**4 - SEED**2 + 1
P = (SEED - 1)**2 * ORDER // 3 + SEED
TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
GENERATOR = ("93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
             "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8")


# G1, and the curve y^2 = x^3 + Ax + B from which RFC 9380 maps hashes onto it

A = 0x144698A3B8E9433D693A02C96D4982B0EA985383EE66A8D8E8981AEFD881AC98936F8DA0E0F97F5CF428082D584C1D
B = 0x12E2908D11688030018B12E8753EEE3B2016C1F0F24F4070A0B9C14FCEF35EF55A23215A316CEAA5D1CC48E98E172BE0


def slope(p, q, a=0):
    if p == q:
        return (3 * p[0]**2 + a) * pow(2 * p[1], -1, P) % P
    return (q[1] - p[1]) * pow(q[0] - p[0], -1, P) % P


def add(p, q, a=0):
    if not p or not q:
        return p or q
    if p[0] == q[0] and (p[1] + q[1]) % P == 0:
        return None
    s = slope(p, q, a)
    x = (s * s - p[0] - q[0]) % P
    return x, (s * (p[0] - x) - p[1]) % P


def times(k, p, a=0):
    total = None
    for bit in bin(k)[2:]:
        total = add(add(total, total, a), p if bit == "1" else None, a)
    return total


def root(square):
    y = pow(square, (P + 1) // 4, P)
    return y if (y * y - square) % P == 0 else None


def map_to_curve(u):
    """The simplified SWU map, with Z = 11."""
    t = 11 * u * u % P
    x = -B * pow(A, -1, P) * (1 + pow(t * t + t, -1, P)) % P
    for x in (x, t * x % P):
        if (y := root(x**3 + A * x + B)) is not None:
            return x, y if y % 2 == u % 2 else P - y


@cache
def kernel():
    """The ten points of order 11. Velu's formulas on them stand in for the RFC's table of 53 constants."""
    point = times((P - SEED) // 121, map_to_curve(1), A)
    point = times(11, point, A) or point
    return [times(k, point, A) for k in range(1, 11)]


def hash_to_g1(message):
    tag = TAG + bytes([len(TAG)])
    first, block, stream = sha256(bytes(64) + message + b"\0\x80\0" + tag).digest(), bytes(32), b""
    for i in range(1, 5):
        block = sha256(bytes(a ^ b for a, b in zip(first, block)) + bytes([i]) + tag).digest()
        stream += block
    p = add(*(map_to_curve(int.from_bytes(stream[i:i + 64], "big") % P) for i in (0, 64)), A)
    image = [(p[c] + sum(add(p, q, A)[c] - q[c] for q in kernel())) * pow(11, -2 - c, P) % P for c in (0, 1)]
    return times(1 - SEED, tuple(image))


def decode_signature(text):
    flags, x = divmod(int(text, 16), 2**381)
    y = root(x**3 + 4)
    if len(text) != 96 or flags >> 1 != 2 or x >= P or y is None or times(ORDER, (x, y)):
        return None
    return x, y if (2 * y > P) == flags & 1 else P - y


# G2, whose coordinates are pairs (a, b) for a + bi

def mul2(u, v):
    return (u[0] * v[0] - u[1] * v[1]) % P, (u[0] * v[1] + u[1] * v[0]) % P


def sub2(u, v):
    return (u[0] - v[0]) % P, (u[1] - v[1]) % P


def div2(u, v):
    norm = pow(v[0]**2 + v[1]**2, -1, P)
    return mul2(u, (v[0] * norm, -v[1] * norm))


def add_keys(p, q):
    s = div2(sub2(q[1], p[1]), sub2(q[0], p[0]))
    x = sub2(sub2(mul2(s, s), p[0]), q[0])
    return x, sub2(mul2(s, sub2(p[0], x)), p[1])


@cache
def decode_key(text):
    flags, high = divmod(int(text[:96], 16), 2**381)
    x = int(text[96:], 16), high
    a, b = sub2(mul2(x, mul2(x, x)), (-4, -4))
    norm, half = root(a * a + b * b), (P + 1) // 2
    real = root((a + norm) * half) or root((a - norm) * half)
    y = real, b * pow(2 * real, -1, P) % P
    return x, y if (2 * y[1] > P) == flags & 1 else sub2((0, 0), y)


# The pairing, in polynomials modulo w^12 - 2w^6 + 2, where w^6 = 1 + i

ONE = [1] + [0] * 11


def mul12(u, v):
    out = [0] * 23
    for j, b in enumerate(v):
        if b:
            for i, a in enumerate(u, j):
                out[i] += a * b
    for i in range(22, 11, -1):
        out[i - 6] += 2 * out[i]
        out[i - 12] -= 2 * out[i]
    return [c % P for c in out[:12]]


def miller(p, key):
    (xa, xb), (ya, yb) = (div2(c, (1, 1)) for c in key)  # untwisted, the key is (x w^4, y w^3)

    def line(t, q):
        s = slope(t, q)
        return [s * t[0] - t[1], 0, 0, ya - yb, s * (xb - xa), 0, 0, 0, 0, yb, -s * xb, 0]

    f, t = ONE, p
    for bit in bin(ORDER - 1)[3:]:  # the step from ORDER - 1 to ORDER is a vertical line, which comes to 1
        f, t = mul12(mul12(f, f), line(t, t)), add(t, t)
        if bit == "1":
            f, t = mul12(f, line(t, p)), add(t, p)
    return f


def verify_all(claims):
    """Whether every (keys, message, signature) is genuine. Random weights keep errors from cancelling."""
    signatures, hashes = None, {}
    for keys, message, signature in claims:
        point, weight = decode_signature(signature), secrets.randbits(64) | 1
        if not point:
            return False
        signatures = add(signatures, times(weight, point))
        hashes[keys] = add(hashes.get(keys), times(weight, hash_to_g1(bytes.fromhex(message))))
    if not hashes:
        return True
    f = miller((signatures[0], P - signatures[1]), decode_key(GENERATOR))
    for keys, point in hashes.items():
        f = mul12(f, miller(point, reduce(add_keys, map(decode_key, keys))))
    power = ONE
    for bit in bin((P**12 - 1) // ORDER)[2:]:
        power = mul12(mul12(power, power), f if bit == "1" else ONE)
    return power == ONE
