#include "go_asm.h"
#include "textflag.h"

// NEXT_VECTOR advances the byte offset AX by one vector, or to the last one at CX, and repeats loop unless it was there.
#define NEXT_VECTOR(loop) \
	MOVQ    AX, DX;  \
	ADDQ    $32, AX; \
	CMPQ    AX, CX;  \
	CMOVQHI CX, AX;  \
	CMPQ    DX, CX;  \
	JB      loop

#define KEEP_LOWEST(from, to, mask) VPCMPGTQ from, to, mask; VBLENDVPD mask, from, to, to
#define KEEP_HIGHEST(from, to, mask) VPCMPGTQ to, from, mask; VBLENDVPD mask, from, to, to

// func findVectorBounds(values []uint64) (lowest, highest uint64)
TEXT ·findVectorBounds(SB), NOSPLIT, $0-40
	MOVQ    values_base+0(FP), SI
	MOVQ    values_len+8(FP), CX
	LEAQ    -32(CX*8), CX
	XORL    AX, AX
	VMOVDQU (SI), Y0
	VMOVDQU Y0, Y1

vector:
	VMOVDQU (SI)(AX*1), Y2
	KEEP_LOWEST(Y2, Y0, Y3)
	KEEP_HIGHEST(Y2, Y1, Y3)
	NEXT_VECTOR(vector)

	VPERMQ $0x4e, Y0, Y2
	KEEP_LOWEST(Y2, Y0, Y3)
	VPERMQ $0x01, Y0, Y2
	KEEP_LOWEST(Y2, Y0, Y3)
	VPERMQ $0x4e, Y1, Y2
	KEEP_HIGHEST(Y2, Y1, Y3)
	VPERMQ $0x01, Y1, Y2
	KEEP_HIGHEST(Y2, Y1, Y3)
	VMOVQ  X0, lowest+24(FP)
	VMOVQ  X1, highest+32(FP)
	VZEROUPPER
	RET

// func subtractVectors(residuals, values []uint64, base uint64, isSigned bool) (union uint64)
TEXT ·subtractVectors(SB), NOSPLIT, $0-72
	MOVQ         residuals_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	LEAQ         -32(CX*8), CX
	MOVQ         base+48(FP), AX
	VMOVQ        AX, X4
	VPBROADCASTQ X4, Y4
	MOVBLZX      isSigned+56(FP), AX
	NEGQ         AX
	VMOVQ        AX, X5
	VPBROADCASTQ X5, Y5              // all ones for zigzag residuals
	VPXOR        Y6, Y6, Y6
	VPXOR        Y0, Y0, Y0
	XORL         AX, AX

vector:
	VMOVDQU  (SI)(AX*1), Y1
	VPSUBQ   Y4, Y1, Y1
	VPAND    Y5, Y1, Y2
	VPCMPGTQ Y2, Y6, Y3
	VPADDQ   Y2, Y1, Y1
	VPXOR    Y3, Y1, Y1
	VMOVDQU  Y1, (DI)(AX*1)
	VPOR     Y1, Y0, Y0
	NEXT_VECTOR(vector)

	VPERMQ $0x4e, Y0, Y1
	VPOR   Y1, Y0, Y0
	VPERMQ $0x01, Y0, Y1
	VPOR   Y1, Y0, Y0
	VMOVQ  X0, union+64(FP)
	VZEROUPPER
	RET
