#include "go_asm.h"
#include "textflag.h"

// A load of 32 bytes at lastBytes<>+n selects the last n bytes of a vector.
DATA lastBytes<>+32(SB)/8, $-1
DATA lastBytes<>+40(SB)/8, $-1
DATA lastBytes<>+48(SB)/8, $-1
DATA lastBytes<>+56(SB)/8, $-1
GLOBL lastBytes<>(SB), RODATA|NOPTR, $64

#define BROADCAST(word, x, y) MOVL $word, AX; VMOVD AX, x; VPBROADCASTD x, y

// Registers that last from step to step:
//
//	R15  the encoder
//	R14  the remaining steps
//	R13  the context
//	DI   the current field
//	SI   the address of the position
//	R12  the address of the document's end
//
// Within a step, R11 is the edge's index, R10 its target, and R9 the address of the value. Each kind leaves the
// value in AX, its scale in DX, and the address of its end in BX. Nothing is stored before addSample.
//
// func followKnownEdges(e *encoder, current *field, position, end int) (stopField *field, stopPosition int)
TEXT ·followKnownEdges(SB), NOSPLIT, $0-48
	MOVQ    e+0(FP), R15
	MOVQ    current+8(FP), DI
	MOVQ    position+16(FP), SI
	MOVQ    end+24(FP), R12
	ADDQ    encoder_raw(R15), SI
	ADDQ    encoder_raw(R15), R12
	MOVWQZX encoder_context(R15), R13
	MOVQ    $const_maxStepCount, R14
	SUBQ    encoder_stepCount(R15), R14
	BROADCAST(0x46464646, X8, Y8)   // moves '9' to the highest signed byte
	BROADCAST(0x76767676, X9, Y9)   // and '0' here
	BROADCAST(0x2e2e2e2e, X10, Y10) // '.'
	BROADCAST(0x0f0f0f0f, X11, Y11)
	BROADCAST(0x010a010a, X12, Y12) // 10, 1
	BROADCAST(0x00010064, X13, Y13) // 100, 1
	BROADCAST(0x00012710, X14, Y14) // 10000, 1
	BROADCAST(0x22222222, X7, Y7)   // '"'

step:
	TESTQ  R14, R14
	JLE    stop
	MOVQ   field_likelyEdge(DI), R11
	CMPQ   R11, (field_edges+8)(DI)
	JAE    stop
	CMPQ   R11, field_restEdge(DI)
	JEQ    stop
	XORL   DX, DX
	IMUL3Q $edge__size, R11, R8
	ADDQ   field_edges(DI), R8

tryEdge:
	MOVQ   edge_target(R8), R10
	TESTQ  R10, R10
	JZ     stop
	MOVQ   (edge_literal+8)(R8), CX
	LEAQ   (SI)(CX*1), R9
	CMPQ   R9, R12
	JAE    stop
	TESTQ  CX, CX
	JZ     value
	MOVQ   edge_literal(R8), R8
	MOVQ   SI, BX

literal:
	VMOVDQU   (BX), Y0
	VPCMPEQB  (R8), Y0, Y0
	VPMOVMSKB Y0, AX
	NOTL      AX
	TZCNTL    AX, AX
	CMPQ      AX, CX
	JB        partialLiteral

value:
	MOVBLZX (field_fieldIdentity+fieldIdentity_fieldType+fieldType_kind)(R10), AX
	CMPL    AX, $const_kindDecimal
	JNE     otherKind

	// R8 gets a bit for each byte that is no digit.
	VMOVDQU   (R9), Y0
	VPADDB    Y8, Y0, Y1
	VPCMPGTB  Y1, Y9, Y1
	VPMOVMSKB Y1, R8
	TZCNTL    R8, CX
	LEAQ      (R9)(CX*1), BX
	LEAL      -1(CX), AX
	CMPL      AX, $8
	JAE       anyDecimal
	CMPB      (BX), $'.'
	JEQ       anyDecimal

	// An integer of up to eight digits. Only a single digit may start with zero.
	MOVQ   $0x0f0f0f0f0f0f0f0f, AX
	ANDQ   (R9), AX
	ANDL   $2, R8
	ORB    AX, R8
	JZ     stop
	IMUL3L $-8, CX, CX
	SHLXQ  CX, AX, AX
	IMUL3Q $(10<<8+1), AX, AX
	MOVQ   $0xff00ff00ff00ff00, CX
	ANDQ   CX, AX
	SHRQ   $8, AX
	IMUL3Q $(100<<16+1), AX, AX
	MOVQ   $0xffff0000ffff0000, CX
	ANDQ   CX, AX
	SHRQ   $16, AX
	MOVQ   $(10000<<32+1), CX
	IMULQ  CX, AX
	SHRQ   $32, AX

addInteger:
	XORL DX, DX

addSample:
	CMPQ BX, R12
	JA   stop
	MOVQ (field_samples+8)(R10), CX
	CMPQ CX, (field_samples+16)(R10)
	JAE  stop
	CMPQ (field_edges+8)(DI), $1
	JNE  addChoice
	INCQ field_leadingCount(DI)
	MOVW R13, field_leadingContext(DI)

storeSample:
	INCQ (field_samples+8)(R10)
	SHLQ $4, CX // the size of a sample
	ADDQ field_samples(R10), CX
	MOVQ AX, sample_value(CX)
	MOVW R13, sample_context(CX)
	MOVB DX, sample_scale(CX)
	DECQ R14
	MOVQ R10, DI
	MOVQ BX, SI
	JMP  step

addChoice:
	MOVQ (field_choices+8)(DI), R8
	CMPQ R8, (field_choices+16)(DI)
	JAE  stop
	INCQ (field_choices+8)(DI)
	MOVQ R11, field_likelyEdge(DI)
	SHLQ $4, R8
	ADDQ field_choices(DI), R8
	MOVQ R11, sample_value(R8)
	MOVW R13, sample_context(R8)
	MOVB $0, sample_scale(R8)
	JMP  storeSample

partialLiteral:
	CMPL AX, $32
	JNE  otherEdge
	ADDQ AX, BX
	ADDQ AX, R8
	SUBQ AX, CX
	JMP  literal

otherEdge:
	// This is the search of followOtherEdge, which continues at DX.
	MOVQ    DX, R11
	INCQ    DX
	CMPQ    R11, (field_edges+8)(DI)
	JAE     stop
	IMUL3Q  $edge__size, R11, R8
	ADDQ    field_edges(DI), R8
	VMOVDQU (SI), X0
	VPXOR   edge_short(R8), X0, X0
	VPTEST  edge_mask(R8), X0
	JNZ     otherEdge
	CMPQ    R11, field_restEdge(DI)
	JEQ     otherEdge
	JMP     tryEdge

anyDecimal:
	// X6 keeps 1 for a minus sign. R9, R8 and DX, which marks the points that a digit follows, skip that sign.
	VPCMPEQB  Y10, Y0, Y0
	VPMOVMSKB Y0, DX
	XORL      AX, AX
	CMPB      (R9), $'-'
	SETEQ     AX
	VMOVQ     AX, X6
	ADDQ      AX, R9
	SHRXL     AX, R8, R8
	SHRXL     AX, DX, DX
	RORXQ     $1, R8, AX
	ANDNL     DX, AX, DX
	TESTL     $1, R8
	JNZ       stop
	MOVBLZX   (R9), AX
	ANDL      $15, AX
	MOVL      R8, CX
	ANDL      $2, CX
	ORL       CX, AX
	JZ        stop                // a leading zero
	BLSIL     R8, AX
	ANDL      AX, DX              // the decimal point, or 0
	TZCNTL    R8, AX              // the integer digits
	XORL      DX, R8
	TZCNTL    R8, CX
	LEAQ      (R9)(CX*1), BX
	NEGL      DX
	SBBQ      R8, R8              // -1 with a decimal point
	ADDQ      R8, CX              // all digits
	CMPQ      CX, $const_maxDigitCount
	JA        stop
	MOVQ      CX, DX
	SUBQ      AX, DX              // the scale

	// The digits go to the end of a vector, without the point, and are joined into groups of eight.
	LEAQ         lastBytes<>(SB), AX
	VMOVDQU      -32(BX)(R8*1), Y0
	VMOVDQU      (AX)(DX*1), Y1
	VPBLENDVB    Y1, -32(BX), Y0, Y0
	VPAND        (AX)(CX*1), Y11, Y1
	VPAND        Y1, Y0, Y0
	VPMADDUBSW   Y12, Y0, Y0
	VPMADDWD     Y13, Y0, Y0
	VPACKUSDW    Y0, Y0, Y0
	VPMADDWD     Y14, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPEXTRD      $1, X0, AX
	VMOVQ        X1, CX
	MOVL         CX, R8
	SHRQ         $32, CX
	IMUL3Q       $100000000, AX, AX
	ADDQ         R8, AX
	IMUL3Q       $100000000, AX, AX
	ADDQ         CX, AX
	JS           stop
	VMOVQ        X6, CX
	SUBQ         CX, AX
	JCS          stop               // a negative zero
	NEGQ         CX
	XORQ         CX, AX
	JMP          addSample

otherKind:
	CMPL AX, $const_kindString
	JEQ  string
	CMPL AX, $const_kindFixed32
	JEQ  fixed32
	CMPL AX, $const_kindFixed64
	JEQ  fixed64
	CMPL AX, $const_kindVarint
	JNE  stop

	// A varint of up to eight bytes, whose last byte is zero only if it is the first.
	MOVQ    (R9), AX
	MOVQ    $0x8080808080808080, R8
	ANDNQ   R8, AX, CX
	JZ      stop
	BLSMSKQ CX, DX
	ANDQ    DX, AX
	NOTQ    R8
	PEXTQ   R8, AX, AX
	TZCNTQ  CX, CX
	SHRL    $3, CX
	LEAQ    1(R9)(CX*1), BX
	CMPL    CX, $1
	SBBL    CX, CX
	ORB     -1(BX), CX
	JZ      stop
	JMP     addInteger

fixed32:
	MOVL (R9), AX
	LEAQ 4(R9), BX
	JMP  addInteger

fixed64:
	MOVQ (R9), AX
	LEAQ 8(R9), BX
	JMP  addInteger

string:
	// CX gets the length. If the dictionary has the string, its quote is not escaped, and it is no timestamp.
	MOVBLZX   (field_fieldIdentity+fieldIdentity_fieldType+fieldType_delimiter)(R10), AX
	MOVBLZX   (R9), CX
	INCL      CX
	CMPL      AX, $const_delimitByLength
	JEQ       findString
	CMPL      AX, $const_delimitByQuote
	JNE       stop
	VPCMPEQB  (R9), Y7, Y0
	VPMOVMSKB Y0, CX
	TZCNTL    CX, CX

findString:
	// This is the first probe of addString.
	CMPL      CX, $16
	JA        stop
	LEAQ      (R9)(CX*1), BX
	LEAQ      lastBytes<>+32(SB), AX
	SUBQ      CX, AX
	VMOVDQU   (AX), X0
	VPANDN    (R9), X0, X0
	VMOVQ     X0, AX
	VPEXTRQ   $1, X0, DX
	MOVQ      $const_hashMultiplier, R8
	ADDQ      field_index(R10), AX
	IMULQ     R8, AX
	BSWAPQ    AX
	ADDQ      DX, AX
	RORXQ     $32, AX, DX
	MOVL      DX, DX
	XORQ      DX, AX
	IMULQ     R8, AX
	MOVQ      (encoder_dictionary+dictionary_slotBits)(R15), DX
	NEGL      DX
	SHRXQ     DX, AX, AX
	MOVQ      (encoder_dictionary+dictionary_slots)(R15), DX
	MOVL      (DX)(AX*4), DX
	SUBQ      $1, DX
	JCS       stop
	IMUL3Q    $dictionaryEntry__size, DX, DX
	ADDQ      (encoder_dictionary+dictionary_entries)(R15), DX
	VPXOR     dictionaryEntry_key(DX), X0, X0
	VPTEST    X0, X0
	JNZ       stop
	MOVL      field_index(R10), AX
	XORL      dictionaryEntry_field(DX), AX
	XORL      dictionaryEntry_length(DX), CX
	ORL       CX, AX
	JNZ       stop
	MOVL      dictionaryEntry_reference(DX), AX
	JMP       addInteger

stop:
	MOVQ $const_maxStepCount, AX
	SUBQ R14, AX
	MOVQ AX, encoder_stepCount(R15)
	SUBQ encoder_raw(R15), SI
	MOVQ DI, stopField+32(FP)
	MOVQ SI, stopPosition+40(FP)
	VZEROUPPER
	RET
