#include "go_asm.h"
#include "textflag.h"

#define BROADCAST(word, x, y) MOVL $word, AX; VMOVD AX, x; VPBROADCASTD x, y

// COUNT_NUMERIC sets count to the number of leading numeric bytes of vector.
#define COUNT_NUMERIC(vector, count) VPADDB vector, Y8, Y2; VPCMPGTB Y9, Y2, Y2; VPMOVMSKB Y2, count; TZCNTL count, count

// COUNT_EQUAL sets count to the length, up to 32, of the match at offset behind both literals.
#define COUNT_EQUAL(offset, count) \
	VMOVDQU   offset(SI)(AX*1), Y2;     \
	VPCMPEQB  offset(DI)(BX*1), Y2, Y2; \
	VPMOVMSKB Y2, count;                \
	NOTL      count;                    \
	TZCNTL    count, count

// SI and DI are the addresses of done and expected, and R12 and R13 those of the ends of the input and the dictionary.
// R8 and R9 are the addresses of the next plain and numeric literal, and R10 that of the next operation. Within a step,
// AX and BX are the lengths of the literal and of what it replaces, CX is the length of the match, and R11 the kind.
//
// func addShortOperations(e *encoder, x *index, size, done, expected int) (stopDone, stopExpected int)
TEXT ·addShortOperations(SB), NOSPLIT, $8-56
	MOVQ e+0(FP), R15
	LEAQ encoder_input(R15), SI
	MOVQ size+16(FP), R12
	ADDQ SI, R12
	ADDQ done+24(FP), SI
	MOVQ x+8(FP), AX
	MOVQ index_dictionary(AX), AX
	MOVQ Dictionary_padded(AX), DI
	MOVQ DI, dictionary-8(SP)
	MOVQ (Dictionary_padded+8)(AX), R13
	LEAQ -const_paddingBytes(DI)(R13*1), R13
	ADDQ expected+32(FP), DI
	LEAQ encoder_literals(R15), R8
	LEAQ const_bufferBytes(R8), R9
	ADDQ encoder_literalBytes(R15), R8
	ADDQ (encoder_literalBytes+8)(R15), R9
	LEAQ encoder_operations(R15), R10
	ADDQ encoder_operationBytes(R15), R10
	BROADCAST(0x53535353, X8, Y8)   // moves firstNumeric to the lowest signed byte
	BROADCAST(0x8f8f8f8f, X9, Y9)   // and the last numeric character here

step:
	CMPQ    SI, R12
	JAE     stop
	CMPQ    DI, R13
	JAE     stop
	VMOVDQU (SI), Y0
	VMOVDQU (DI), Y1
	COUNT_NUMERIC(Y0, AX)
	COUNT_NUMERIC(Y1, BX)
	MOVL    AX, DX
	ORL     BX, DX
	CMPL    DX, $const_maxLiteralBytes
	JA      stop
	MOVL    $1, R11
	COUNT_EQUAL(0, CX)
	CMPL    CX, $const_minResumeBytes
	JB      search

match:
	// The loads so far have stayed within the padding. A match that reaches either end is left to the Go code.
	LEAQ (SI)(AX*1), DX
	ADDQ CX, DX
	CMPQ DX, R12
	JA   stop
	LEAQ (DI)(BX*1), R14
	ADDQ CX, R14
	CMPQ R14, R13
	JA   stop
	CMPL CX, $32
	JEQ  longMatch

addOperation:
	SUBL    AX, BX
	ADDL    $const_maxShift, BX
	CMPL    BX, $const_absoluteShift
	JAE     addPosition
	SHLL    $6, BX
	ORL     CX, BX
	SHLL    $5, BX
	ORL     AX, BX
	LEAL    (R11)(BX*2), BX
	MOVW    BX, (R10)
	ADDQ    $2, R10

addLiteral:
	VMOVDQU Y0, (R8)
	VMOVDQU Y0, (R9)
	ADDQ    AX, R8
	IMULL   R11, AX
	SUBQ    AX, R8
	ADDQ    AX, R9
	MOVQ    DX, SI
	MOVQ    R14, DI
	JMP     step

addPosition:
	MOVQ R14, BX
	SUBQ CX, BX
	SUBQ dictionary-8(SP), BX
	MOVW BX, 2(R10)
	LEAL (const_absoluteShift<<6)(CX), BX
	SHLL $5, BX
	ORL  AX, BX
	LEAL (R11)(BX*2), BX
	MOVW BX, (R10)
	ADDQ $4, R10
	JMP  addLiteral

longMatch:
	COUNT_EQUAL(32, CX)
	ADDQ CX, DX
	ADDQ CX, R14
	ADDL $32, CX
	CMPL CX, $const_maxMatchBytes
	JA   stop
	CMPQ DX, R12
	JA   stop
	CMPQ R14, R13
	JA   stop
	JMP  addOperation

search:
	// This is searchMatch. DX is the first start of a match at the predicted position, or 30. Earlier ones are hashed.
	MOVL      AX, R11
	VPCMPEQB  Y0, Y1, Y2
	VPMOVMSKB Y2, DX
	RORXQ     $1, DX, AX
	RORXQ     $2, DX, BX
	ANDL      AX, DX
	ANDL      BX, DX
	ORL       $(1<<30), DX
	TZCNTL    DX, DX
	MOVQ      x+8(FP), AX
	MOVQ      index_positions(AX), R14
	MOVBLZX   index_hashShift(AX), R15
	MOVQ      $-1, AX

probe:
	INCQ    AX
	CMPL    AX, DX
	JEQ     predicted
	MOVQ    $(const_hashMultiplier<<(64-8*const_hashedBytes)), BX
	MOVQ    (SI)(AX*1), CX
	IMULQ   CX, BX
	SHRXQ   R15, BX, BX
	MOVWLZX (R14)(BX*2), BX
	ADDQ    dictionary-8(SP), BX
	XORQ    (BX), CX
	SHLQ    $(64-8*const_hashedBytes), CX
	JNZ     probe

extendBackward:
	TESTL AX, AX
	JZ    found
	CMPQ  BX, dictionary-8(SP)
	JEQ   found
	MOVB  -1(BX), CX
	CMPB  CX, -1(SI)(AX*1)
	JNE   found
	DECQ  AX
	DECQ  BX
	JMP   extendBackward

predicted:
	CMPL AX, $30
	JEQ  stop
	LEAQ (DI)(AX*1), BX
	JMP  extendBackward

found:
	SUBQ  DI, BX
	CMPL  R11, AX
	SETCC R11
	COUNT_EQUAL(0, CX)
	JMP   match

stop:
	MOVQ e+0(FP), R15
	LEAQ encoder_literals(R15), AX
	SUBQ AX, R8
	LEAQ const_bufferBytes(AX), AX
	SUBQ AX, R9
	MOVQ R8, encoder_literalBytes(R15)
	MOVQ R9, (encoder_literalBytes+8)(R15)
	LEAQ encoder_operations(R15), AX
	SUBQ AX, R10
	MOVQ R10, encoder_operationBytes(R15)
	LEAQ encoder_input(R15), AX
	SUBQ AX, SI
	MOVQ SI, stopDone+40(FP)
	SUBQ dictionary-8(SP), DI
	MOVQ DI, stopExpected+48(FP)
	VZEROUPPER
	RET
