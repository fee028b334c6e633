//go:build !purego

#include "textflag.h"

// A Lanes is eight Y registers' worth, at these offsets.
#define EACH(DO) \
	DO(0, Y0);   \
	DO(32, Y1);  \
	DO(64, Y2);  \
	DO(96, Y3);  \
	DO(128, Y4); \
	DO(160, Y5); \
	DO(192, Y6); \
	DO(224, Y7)

#define ZERO(offset, sum) VXORPD sum, sum, sum

#define ADD(offset, sum) \
	VMULPD offset(DI)(DX*1), Y8, Y9; \
	VADDPD Y9, sum, sum

#define STORE(offset, sum) VMOVUPD sum, offset(BX)

// func vectorMix(sum *Lanes, x []Lanes, at []int32, share []float64)
TEXT ·vectorMix(SB), NOSPLIT, $0-80
	MOVQ sum+0(FP), BX
	MOVQ x_base+8(FP), DI
	MOVQ at_base+32(FP), R9
	MOVQ at_len+40(FP), CX
	MOVQ share_base+56(FP), SI
	XORQ AX, AX
	EACH(ZERO)

next:
	CMPQ         AX, CX
	JGE          done
	MOVLQSX      (R9)(AX*4), DX
	SHLQ         $8, DX
	VBROADCASTSD (SI)(AX*8), Y8
	EACH(ADD)
	INCQ         AX
	JMP          next

done:
	EACH(STORE)
	VZEROUPPER
	RET

// Y9 has every bit but the signs, and Y10 the largest sizes. VMAXPD gives its first operand if the other is NaN.
#define APART(offset, v) \
	VMOVUPD offset(SI), v;      \
	VSUBPD  offset(DI), v, v;   \
	VMULPD  Y8, v, v;           \
	VMULPD  offset(R8), v, v;   \
	VMOVUPD v, offset(BX);      \
	VANDPD  Y9, v, v;           \
	VMAXPD  Y10, v, Y10;        \
	VMAXPD  offset(R9), v, v;   \
	VMOVUPD v, offset(R9)

DATA unsigned<>+0(SB)/8, $0x7fffffffffffffff
GLOBL unsigned<>(SB), RODATA|NOPTR, $8

// func vectorApart(out, from, to, scale, sizes *Lanes, weight float64) float64
TEXT ·vectorApart(SB), NOSPLIT, $0-56
	MOVQ         out+0(FP), BX
	MOVQ         from+8(FP), SI
	MOVQ         to+16(FP), DI
	MOVQ         scale+24(FP), R8
	MOVQ         sizes+32(FP), R9
	VBROADCASTSD weight+40(FP), Y8
	VBROADCASTSD unsigned<>(SB), Y9
	VXORPD       Y10, Y10, Y10
	EACH(APART)
	VEXTRACTF128 $1, Y10, X11
	VMAXPD       X11, X10, X10
	VUNPCKHPD    X10, X10, X11
	VMAXSD       X11, X10, X10
	VMOVSD       X10, ret+48(FP)
	VZEROUPPER
	RET
