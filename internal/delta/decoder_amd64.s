#include "go_asm.h"
#include "textflag.h"

// R8 and R9 are the cursors of the plain and numeric literals, DI is the size, and SI the position. R10 is the address
// of the next operation, and R11 that of the last four bytes, which always suffice for one.
//
// func runValidOperations(d *decoder, padded, operations []byte, state *decoderState)
TEXT ·runValidOperations(SB), NOSPLIT, $0-64
	MOVQ d+0(FP), R15
	MOVQ padded_base+8(FP), R12
	MOVQ padded_len+16(FP), R13
	SUBQ $const_paddingBytes, R13
	MOVQ operations_base+32(FP), R10
	MOVQ operations_len+40(FP), R11
	LEAQ -4(R10)(R11*1), R11
	MOVQ state+56(FP), AX
	MOVQ decoderState_cursors(AX), R8
	MOVQ (decoderState_cursors+8)(AX), R9
	MOVQ decoderState_size(AX), DI
	MOVQ decoderState_position(AX), SI
	ADDQ decoderState_next(AX), R10

step:
	// AX is the length of the literal, CX that of the match, BX the match's position, and R14 the operation's size.
	CMPQ    R10, R11
	JGT     stop
	MOVWLZX (R10), DX
	MOVL    DX, AX
	SHRL    $1, AX
	ANDL    $const_maxLiteralBytes, AX
	MOVL    DX, CX
	SHRL    $6, CX
	ANDL    $const_maxMatchBytes, CX
	MOVL    DX, BX
	SHRL    $12, BX
	ADDL    AX, BX
	LEAQ    -const_maxShift(SI)(BX*1), BX
	MOVL    $2, R14
	CMPL    DX, $(const_absoluteShift<<12)
	JAE     absolute

check:
	TESTQ   BX, BX
	JS      stop
	ADDQ    CX, BX
	CMPQ    BX, R13
	JGT     stop
	CMPQ    DI, $(const_MaxRawBytes-const_maxLiteralBytes-const_maxMatchBytes)
	JGT     stop
	ADDQ    R14, R10
	MOVQ    BX, SI
	SUBQ    CX, BX
	ANDL    $1, DX
	MOVQ    R8, R14
	CMOVQNE R9, R14
	MOVWLZX R14, R14
	VMOVDQU decoder_literals(R15)(R14*1), Y0
	VMOVDQU Y0, decoder_output(R15)(DI*1)
	ADDQ    AX, DI
	IMULL   AX, DX
	ADDQ    DX, R9
	SUBL    DX, AX
	ADDQ    AX, R8
	VMOVDQU (R12)(BX*1), Y0
	VMOVDQU 32(R12)(BX*1), Y1
	VMOVDQU Y0, decoder_output(R15)(DI*1)
	VMOVDQU Y1, (decoder_output+32)(R15)(DI*1)
	ADDQ    CX, DI
	JMP     step

absolute:
	MOVWLZX 2(R10), BX
	MOVL    $4, R14
	JMP     check

stop:
	MOVQ state+56(FP), AX
	MOVQ R8, decoderState_cursors(AX)
	MOVQ R9, (decoderState_cursors+8)(AX)
	MOVQ DI, decoderState_size(AX)
	MOVQ SI, decoderState_position(AX)
	SUBQ operations_base+32(FP), R10
	MOVQ R10, decoderState_next(AX)
	VZEROUPPER
	RET
