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

#define FIRST(offset, v) VMOVUPD offset(SI), v

#define RAISE(offset, high) \
	VMOVUPD offset(DI)(DX*1), Y8; \
	VMAXPD  high, Y8, high

#define LOWER(offset, low) \
	VMOVUPD offset(DI)(DX*1), Y8; \
	VMINPD  low, Y8, low

#define TAKE(offset, low) \
	VMOVUPD offset(BX), Y8; \
	VSUBPD  low, Y8, Y8;    \
	VMOVUPD Y8, offset(BX)

// func vectorSpan(span, first *Lanes, x []Lanes, at []int32)
TEXT ·vectorSpan(SB), NOSPLIT, $0-64
	MOVQ span+0(FP), BX
	MOVQ first+8(FP), SI
	MOVQ x_base+16(FP), DI
	MOVQ at_base+40(FP), R9
	MOVQ at_len+48(FP), CX
	XORQ AX, AX
	EACH(FIRST)

higher:
	MOVLQSX (R9)(AX*4), DX
	SHLQ    $8, DX
	EACH(RAISE)
	INCQ    AX
	CMPQ    AX, CX
	JLT     higher
	EACH(STORE)
	XORQ    AX, AX
	EACH(FIRST)

lower:
	MOVLQSX (R9)(AX*4), DX
	SHLQ    $8, DX
	EACH(LOWER)
	INCQ    AX
	CMPQ    AX, CX
	JLT     lower
	EACH(TAKE)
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

#define GATHER(offset, coarse, fine, step) \
	VMOVUPD offset(DI)(DX*1), Y0;    \
	VMOVUPD offset+64(DI)(DX*1), Y1; \
	VSUBPD  coarse, Y0, Y0;          \
	VSUBPD  fine, Y1, Y1;            \
	VADDPD  Y1, Y0, Y0;              \
	VMULPD  Y0, Y2, Y0;              \
	VADDPD  Y0, step, step

// func vectorGatherApart(step *Eight, origin *WideEight, x []WideEight, to []int32, share []float64)
TEXT ·vectorGatherApart(SB), NOSPLIT, $0-88
	MOVQ    step+0(FP), BX
	MOVQ    origin+8(FP), R8
	MOVQ    x_base+16(FP), DI
	MOVQ    to_base+40(FP), R9
	MOVQ    to_len+48(FP), CX
	MOVQ    share_base+64(FP), SI
	VMOVUPD (R8), Y4
	VMOVUPD 32(R8), Y5
	VMOVUPD 64(R8), Y6
	VMOVUPD 96(R8), Y7
	VMOVUPD (BX), Y8
	VMOVUPD 32(BX), Y9
	XORQ    AX, AX

next:
	CMPQ         AX, CX
	JGE          done
	MOVLQSX      (R9)(AX*4), DX
	SHLQ         $7, DX
	VBROADCASTSD (SI)(AX*8), Y2
	GATHER(0, Y4, Y6, Y8)
	GATHER(32, Y5, Y7, Y9)
	INCQ         AX
	JMP          next

done:
	VMOVUPD Y8, (BX)
	VMOVUPD Y9, 32(BX)
	VZEROUPPER
	RET

// The comparison 2 is "at most", which a NaN fails.
#define WITHIN(offset, all) \
	VANDPD offset(SI)(AX*8), Y9, Y0; \
	VCMPPD $2, Y8, Y0, Y0;           \
	VANDPD Y0, all, all

// func vectorWithin(bound float64, list []float64) bool
TEXT ·vectorWithin(SB), NOSPLIT, $0-33
	VBROADCASTSD bound+0(FP), Y8
	MOVQ         list_base+8(FP), SI
	MOVQ         list_len+16(FP), CX
	VBROADCASTSD unsigned<>(SB), Y9
	VCMPPD       $15, Y9, Y9, Y2     // always true
	VMOVUPD      Y2, Y3
	XORQ         AX, AX

next:
	WITHIN(0, Y2)
	WITHIN(32, Y3)
	ADDQ      $8, AX
	CMPQ      AX, CX
	JLT       next
	VANDPD    Y2, Y3, Y2
	VMOVMSKPD Y2, AX
	CMPL      AX, $15
	SETEQ     ret+32(FP)
	VZEROUPPER
	RET

#define FETCH(offset, v) VMOVUPD offset(BX), v

#define SPREAD(offset, v) \
	VMULPD  v, Y8, Y9;                \
	VADDPD  offset(DI)(DX*1), Y9, Y9; \
	VMOVUPD Y9, offset(DI)(DX*1)

// func vectorSpread(v *Lanes, x []Lanes, at []int32, share []float64)
TEXT ·vectorSpread(SB), NOSPLIT, $0-80
	MOVQ v+0(FP), BX
	MOVQ x_base+8(FP), DI
	MOVQ at_base+32(FP), R9
	MOVQ at_len+40(FP), CX
	MOVQ share_base+56(FP), SI
	XORQ AX, AX
	EACH(FETCH)

next:
	CMPQ         AX, CX
	JGE          done
	MOVLQSX      (R9)(AX*4), DX
	SHLQ         $8, DX
	VBROADCASTSD (SI)(AX*8), Y8
	EACH(SPREAD)
	INCQ         AX
	JMP          next

done:
	VZEROUPPER
	RET
