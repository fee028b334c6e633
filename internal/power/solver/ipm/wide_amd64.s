//go:build !purego

#include "textflag.h"

// This is addProduct, line by line. The sum is in Y0 and Y1, and a in Y2 and Y3.
#define ADD_PRODUCT(coarse, fine) \
	VMULPD      coarse, Y2, Y4; \
	VMOVAPD     Y4, Y5;         \
	VFMSUB231PD coarse, Y2, Y5; \
	VFMADD231PD fine, Y2, Y5;   \
	VFMADD231PD coarse, Y3, Y5; \
	VADDPD      Y4, Y0, Y6;     \
	VSUBPD      Y0, Y6, Y7;     \
	VSUBPD      Y7, Y6, Y8;     \
	VSUBPD      Y8, Y0, Y8;     \
	VSUBPD      Y7, Y4, Y7;     \
	VADDPD      Y7, Y8, Y8;     \
	VADDPD      Y5, Y1, Y1;     \
	VADDPD      Y1, Y8, Y1;     \
	VADDPD      Y1, Y6, Y0;     \
	VSUBPD      Y6, Y0, Y6;     \
	VSUBPD      Y6, Y1, Y1

// func vectorAddProducts(sums []block, at, rows []int32, left []block, right *block)
TEXT ·vectorAddProducts(SB), NOSPLIT, $0-104
	MOVQ sums_base+0(FP), DI
	MOVQ at_base+24(FP), R8
	MOVQ rows_base+48(FP), R9
	MOVQ left_base+72(FP), SI
	MOVQ left_len+80(FP), CX
	MOVQ right+96(FP), AX

	// The right block's first column, twice over, and then its second.
	VPERMPD $0x88, (AX), Y10
	VPERMPD $0x88, 32(AX), Y11
	VPERMPD $0xdd, (AX), Y12
	VPERMPD $0xdd, 32(AX), Y13

next:
	DECQ    CX
	JL      done
	MOVLQSX (R9), AX
	MOVLQSX (R8)(AX*4), AX
	SHLQ    $6, AX
	VMOVUPD (DI)(AX*1), Y0
	VMOVUPD 32(DI)(AX*1), Y1

	// The left block's first column, with each entry doubled, and then its second.
	VMOVDDUP (SI), Y2
	VMOVDDUP 32(SI), Y3
	ADD_PRODUCT(Y10, Y11)
	VPERMILPD $0xf, (SI), Y2
	VPERMILPD $0xf, 32(SI), Y3
	ADD_PRODUCT(Y12, Y13)

	VMOVUPD Y0, (DI)(AX*1)
	VMOVUPD Y1, 32(DI)(AX*1)
	ADDQ    $4, R9
	ADDQ    $64, SI
	JMP     next

done:
	VZEROUPPER
	RET

// func vectorAddScattered(sums []block, rows []int32, left []block, right *pair)
TEXT ·vectorAddScattered(SB), NOSPLIT, $0-80
	MOVQ sums_base+0(FP), DI
	MOVQ rows_base+24(FP), R9
	MOVQ left_base+48(FP), SI
	MOVQ left_len+56(FP), CX
	MOVQ right+72(FP), AX

	// The pair's coarse parts, twice over, and then its fine ones.
	VBROADCASTSD (AX), Y10
	VBROADCASTSD 8(AX), Y11
	VBROADCASTSD 16(AX), Y12
	VBROADCASTSD 24(AX), Y13
	VUNPCKLPD    Y12, Y10, Y10
	VUNPCKLPD    Y13, Y11, Y11

next:
	DECQ    CX
	JL      done
	MOVLQSX (R9), AX
	SHLQ    $6, AX
	VMOVUPD (DI)(AX*1), Y0
	VMOVUPD 32(DI)(AX*1), Y1
	VMOVUPD (SI), Y2
	VMOVUPD 32(SI), Y3
	ADD_PRODUCT(Y10, Y11)
	VMOVUPD Y0, (DI)(AX*1)
	VMOVUPD Y1, 32(DI)(AX*1)
	ADDQ    $4, R9
	ADDQ    $64, SI
	JMP     next

done:
	VZEROUPPER
	RET

// func vectorAddGathered(sum *block, rows []int32, left, right []block)
TEXT ·vectorAddGathered(SB), NOSPLIT, $0-80
	MOVQ    sum+0(FP), DI
	MOVQ    rows_base+8(FP), R9
	MOVQ    left_base+32(FP), SI
	MOVQ    left_len+40(FP), CX
	MOVQ    right_base+56(FP), R8
	VMOVUPD (DI), Y0
	VMOVUPD 32(DI), Y1

next:
	DECQ    CX
	JL      done
	MOVLQSX (R9)(CX*4), AX
	SHLQ    $6, AX
	MOVQ    CX, BX
	SHLQ    $6, BX
	VMOVUPD (SI)(BX*1), Y2
	VMOVUPD 32(SI)(BX*1), Y3
	VMOVUPD (R8)(AX*1), Y10
	VMOVUPD 32(R8)(AX*1), Y11
	ADD_PRODUCT(Y10, Y11)
	JMP     next

done:
	VMOVUPD Y0, (DI)
	VMOVUPD Y1, 32(DI)
	VZEROUPPER
	RET
