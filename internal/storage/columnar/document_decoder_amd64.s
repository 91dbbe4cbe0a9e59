#include "go_asm.h"
#include "textflag.h"

// TAKE_VALUE is cursor.takeValue for the cursor at R9. It sets AX, and changes CX.
#define TAKE_VALUE \
	XORL AX, AX;                    \
	MOVQ cursor_index(R9), CX;      \
	CMPQ CX, (cursor_values+8)(R9); \
	JAE  5(PC);                     \
	MOVQ cursor_values(R9), AX;     \
	MOVQ (AX)(CX*8), AX;            \
	INCQ CX;                        \
	MOVQ CX, cursor_index(R9)

// TAKE_IN_CONTEXT is TAKE_VALUE for a column at R9 that has contexts. It sets R10 to the address of the context's state.
#define TAKE_IN_CONTEXT \
	MOVQ    column_contexts(R9), R10; \
	LEAQ    (R10)(R13*8), R10;        \
	LEAQ    column_firsts(R9), AX;    \
	CMPQ    (R10), $0;                \
	CMOVQEQ AX, R9;                   \
	MOVQ    $1, (R10);                \
	TAKE_VALUE

// TAKE_NUMBER is takeNumber for the column at offset in the field. It sets AX, and changes CX, R9 and R10.
#define TAKE_NUMBER(offset, plain, done) \
	LEAQ offset(DI), R9;               \
	CMPQ R13, (column_contexts+8)(R9); \
	JAE  plain;                        \
	TAKE_IN_CONTEXT;                   \
	ADDQ 8(R10), AX;                   \
	MOVQ AX, 8(R10);                   \
	JMP  done;                         \
plain:                                     \
	TAKE_VALUE;                        \
done:

// TAKE_REFERENCE is the same for takeReference. It also changes DX.
#define TAKE_REFERENCE(offset, plain, done) \
	LEAQ    offset(DI), R9;                   \
	CMPQ    R13, (column_contexts+8)(R9);     \
	JAE     plain;                            \
	TAKE_IN_CONTEXT;                          \
	LEAQ    -const_codeFirstIndex(AX), CX;    \
	MOVQ    (offset+column_newIndex)(DI), DX; \
	CMPQ    AX, $const_codePredicted;         \
	CMOVQEQ 8(R10), CX;                       \
	CMOVQCS DX, CX;                           \
	ADCQ    $0, DX;                           \
	MOVQ    DX, (offset+column_newIndex)(DI); \
	MOVQ    CX, 8(R10);                       \
	MOVQ    CX, AX;                           \
	JMP     done;                             \
plain:                                            \
	TAKE_VALUE;                               \
done:

#define FORMAT_SCALE (decodedField_format+numberFormat_scale)(DI)

// Registers that last from step to step:
//
//	R15  the decoder
//	R14  the address of fourDigits
//	R13  twice the context
//	R12  the address of the limit
//	R11  the budget of edges
//	DI   the current field
//	SI   the address of the position
//
// Each step compares the end of its literal with the limit, and writes less than 64 bytes beyond that end.
//
// func writeEdges(d *decoder, field *decodedField, position int) (stopField *decodedField, stopPosition int, reference uint64)
TEXT ·writeEdges(SB), NOSPLIT, $64-48
	MOVQ d+0(FP), R15
	MOVQ field+8(FP), DI
	MOVQ position+16(FP), SI
	ADDQ decoder_output(R15), SI
	MOVQ decoder_limit(R15), R12
	ADDQ decoder_output(R15), R12
	MOVQ decoder_context(R15), R13
	ADDQ R13, R13
	MOVQ decoder_edgeBudget(R15), R11
	LEAQ ·fourDigits(SB), R14

step:
	MOVQ decodedField_edges(DI), R8
	CMPQ (decodedField_edges+8)(DI), $1
	JNE  choice

edge:
	MOVQ    (decodedEdge_literal+8)(R8), CX
	LEAQ    (SI)(CX*1), BX
	CMPQ    BX, R12
	JA      fail
	DECQ    R11
	JS      fail
	VMOVDQU decodedEdge_short(R8), Y0
	VMOVDQU Y0, (SI)
	CMPQ    CX, $const_shortBytes
	JA      longLiteral

value:
	MOVQ    BX, SI
	MOVQ    decodedEdge_target(R8), DI
	TESTQ   DI, DI
	JZ      stop
	MOVBLZX decodedField_kind(DI), R8
	CMPL    R8, $const_kindDecimal
	JNE     otherKind

	// DX gets the scale, and BX the least number of fraction digits.
	MOVBLZX FORMAT_SCALE, DX
	MOVBLZX (decodedField_format+numberFormat_minScale)(DI), BX
	CMPB    (decodedField_format+numberFormat_hasScaleColumn)(DI), $0
	JNE     scaleColumn

decimal:
	TAKE_NUMBER(decodedField_values, plainDecimal, hasDecimal)
	TESTL DX, DX
	JNZ   anyDecimal
	CMPQ  AX, $10000
	JAE   anyDecimal

	// This is formatSmallInteger.
	MOVL   (R14)(AX*4), AX
	LEAL   (1<<24)(AX), CX
	TZCNTL CX, CX
	ANDL   $24, CX
	ORL    $0x30303030, AX
	SHRXL  CX, AX, AX
	MOVL   AX, (SI)
	SHRL   $3, CX
	ADDQ   $4, SI
	SUBQ   CX, SI
	JMP    step

anyDecimal:
	// This is formatDecimal.
	MOVB  $'-', (SI)
	MOVQ  AX, CX
	SARQ  $63, CX
	SUBQ  CX, SI
	XORQ  CX, AX
	SUBQ  CX, AX
	CMPQ  AX, $100000000
	JAE   longDecimal
	CMPL  DX, $8
	JAE   longDecimal
	IMUL3Q $109951163, AX, CX
	SHRQ   $40, CX
	IMUL3L $10000, CX, R8
	SUBL   R8, AX
	MOVL   (R14)(AX*4), AX
	MOVL   (R14)(CX*4), CX
	SHLQ   $32, AX
	ORQ    CX, AX                      // eight digits
	IMUL3L $-8, DX, R8
	ADDL   $56, R8                     // the bit at which the last integer digit starts
	MOVQ   AX, CX
	BTSQ   R8, CX
	TZCNTQ CX, CX
	ANDL   $56, CX
	LZCNTQ AX, R9
	MOVQ   $0x3030303030303030, R10
	ORQ    R10, AX
	SHRXQ  CX, AX, R10
	MOVQ   R10, (SI)
	SHRXQ  R8, AX, AX
	SUBL   CX, R8
	SHRL   $3, R8
	LEAQ   1(SI)(R8*1), SI
	MOVQ   AX, (SI)
	SHRL   $3, R9

fraction:
	// The digits are behind SI, and R9 of them are trailing zeros.
	MOVB    $'.', (SI)
	SUBL    R9, DX
	CMPL    DX, BX
	CMOVLLT BX, DX
	CMPL    DX, $1
	SBBQ    $-1, SI
	ADDQ    DX, SI
	JMP     step

longDecimal:
	// Three groups of eight digits are split in the lanes of a vector, by 10,000, by 100 and by 10.
	MOVL         DX, R10
	MOVQ         $0xabcc77118461cefd, DX // 2^90 / 10^8, rounded up
	MULXQ        AX, CX, CX
	SHRQ         $26, CX
	MULXQ        CX, R8, R8
	SHRQ         $26, R8
	IMUL3Q       $100000000, CX, DX
	SUBQ         DX, AX
	IMUL3Q       $100000000, R8, DX
	SUBQ         DX, CX
	MOVL         R10, DX
	VMOVQ        CX, X1
	VPINSRQ      $1, AX, X1, X1
	VMOVQ        R8, X0
	VPSLLDQ      $8, X0, X0
	VINSERTI128  $1, X1, Y0, Y0
	LEAQ         ·digitVectors(SB), AX
	VPMULUDQ     0(AX), Y0, Y1
	VPSRLQ       $40, Y1, Y1
	VPMULUDQ     32(AX), Y1, Y2
	VPSUBD       Y2, Y0, Y0
	VPSLLQ       $32, Y0, Y0
	VPOR         Y1, Y0, Y0
	VPMULHUW     64(AX), Y0, Y1
	VPSRLW       $3, Y1, Y1
	VPMULLW      96(AX), Y1, Y2
	VPSUBW       Y2, Y0, Y0
	VPSLLD       $16, Y0, Y0
	VPOR         Y1, Y0, Y0
	VPMULHUW     128(AX), Y0, Y1
	VPMULLW      160(AX), Y1, Y2
	VPSUBW       Y2, Y0, Y0
	VPSLLW       $8, Y0, Y0
	VPOR         Y1, Y0, Y0
	VMOVDQU      192(AX), Y1
	VPOR         Y1, Y0, Y0
	VMOVDQU      Y0, digits-64(SP)
	VPCMPGTB     Y1, Y0, Y0
	VPMOVMSKB    Y0, CX
	LZCNTL       CX, R9
	MOVL         $31, R8
	SUBL         DX, R8                  // the index of the last integer digit
	BTSL         R8, CX
	TZCNTL       CX, CX
	LEAQ         digits-64(SP), AX
	VMOVDQU      (AX)(CX*1), Y0
	VMOVDQU      (AX)(R8*1), Y1
	VMOVDQU      Y0, (SI)
	SUBL         CX, R8
	LEAQ         1(SI)(R8*1), SI
	VMOVDQU      Y1, (SI)
	JMP          fraction

scaleColumn:
	TAKE_NUMBER(decodedField_scales, plainScale, hasScale)
	MOVL    $const_maxDigitCount, DX
	CMPQ    AX, DX
	CMOVLCS AX, DX
	MOVL    DX, BX
	JMP     decimal

choice:
	JB     fail
	DECQ   decodedField_leadingCount(DI)
	JGE    edge
	TAKE_REFERENCE(decodedField_choices, plainChoice, hasChoice)
	CMPQ   AX, (decodedField_edges+8)(DI)
	JAE    fail
	IMUL3Q $decodedEdge__size, AX, AX
	ADDQ   AX, R8
	JMP    edge

longLiteral:
	MOVQ decodedEdge_literal(R8), AX

literalPart:
	VMOVDQU -32(AX)(CX*1), Y0
	VMOVDQU Y0, -32(SI)(CX*1)
	SUBQ    $32, CX
	CMPQ    CX, $const_shortBytes
	JA      literalPart
	JMP     value

otherKind:
	CMPL    R8, $const_kindString
	JNE     otherNumber
	TAKE_REFERENCE(decodedField_values, plainString, hasString)
	CMPQ    AX, (decodedField_strings+8)(DI)
	JAE     stop
	LEAQ    (AX)(AX*2), CX
	MOVQ    decodedField_strings(DI), R8
	MOVQ    8(R8)(CX*8), BX
	CMPQ    BX, $const_shortBytes
	JA      stop
	CMPQ    16(R8)(CX*8), $const_shortBytes
	JB      stop
	MOVQ    (R8)(CX*8), R8
	VMOVDQU (R8), Y0
	VMOVDQU Y0, (SI)
	ADDQ    BX, SI
	JMP     step

otherNumber:
	// These kinds are consecutive.
	CMPL R8, $const_kindLowerHex
	JB   stop
	CMPL R8, $const_kindFixed64
	JA   stop
	TAKE_NUMBER(decodedField_values, plainNumber, hasNumber)
	CMPL R8, $const_kindVarint
	JEQ  varint
	JA   fixed

	// This is formatHex.
	MOVBLZX decodedField_parameter(DI), BX
	MOVL    $const_maxHexDigits, CX
	CMPL    BX, CX
	CMOVLHI CX, BX
	MOVQ    $0x0f0f0f0f0f0f0f0f, CX
	PDEPQ   CX, AX, AX
	IMUL3L  $-8, BX, CX
	SHLXQ   CX, AX, AX
	BSWAPQ  AX
	VMOVQ   AX, X0
	SHLL    $4, R8
	LEAQ    ·hexDigits(SB), CX
	VMOVDQU (-16*const_kindLowerHex)(CX)(R8*1), X1
	VPSHUFB X0, X1, X0
	VMOVQ   X0, (SI)
	ADDQ    BX, SI
	JMP     step

varint:
	MOVB AX, (SI)
	INCQ SI
	SHRQ $7, AX
	JZ   step
	ORB  $0x80, -1(SI)
	JMP  varint

fixed:
	CMPB       (decodedField_format+numberFormat_isScaledFloat)(DI), $0
	JEQ        storeFixed
	MOVBLZX    FORMAT_SCALE, DX
	LEAQ       ·powersOfTen(SB), CX
	VPXOR      X2, X2, X2
	VCVTSI2SDQ AX, X2, X0
	VCVTSI2SDQ (CX)(DX*8), X2, X1
	VDIVSD     X1, X0, X0
	CMPL       R8, $const_kindFixed32
	JNE        2(PC)
	VCVTSD2SS  X0, X0, X0
	VMOVQ      X0, AX

storeFixed:
	MOVQ AX, (SI)
	LEAQ (4-4*const_kindFixed32)(SI)(R8*4), SI
	JMP  step

fail:
	MOVQ $-1, R11

stop:
	MOVQ R11, decoder_edgeBudget(R15)
	SUBQ decoder_output(R15), SI
	MOVQ DI, stopField+24(FP)
	MOVQ SI, stopPosition+32(FP)
	MOVQ AX, reference+40(FP)
	VZEROUPPER
	RET
