#include "go_asm.h"
#include "textflag.h"

// func countSymbols(symbols []uint8, values []uint64, precision uint, histograms *[2][256]int32)
TEXT ·countSymbols(SB), NOSPLIT, $0-64
	MOVQ symbols_base+0(FP), DI
	MOVQ values_base+24(FP), SI
	MOVQ values_len+32(FP), R8
	MOVQ precision+48(FP), R9
	LEAQ -1(R9), R10
	MOVQ histograms+56(FP), R11
	LEAQ (4*const_symbolCount)(R11), R12
	XORQ R11, R12                        // turns the address of either histogram into that of the other
	XORL CX, CX

value:
	MOVQ    (SI)(CX*8), AX
	SHRXQ   R9, AX, BX
	LZCNTQ  BX, BX
	MOVL    $64, DX
	SUBL    BX, DX
	SHRXQ   DX, AX, AX
	SHLXL   R10, DX, DX
	ADDL    DX, AX
	MOVBLZX AX, AX
	MOVB    AX, (DI)(CX*1)
	INCL    (R11)(AX*4)
	XORQ    R12, R11
	INCQ    CX
	CMPQ    CX, R8
	JB      value
	RET

// R8 is the state. DI, R9 and R10 are the address of the cursor's byte, its pending bits and their number.
//
// func writeNarrowSymbols(e *entropyEncoder, w *bitWriter, values []uint64, initial uint32) (state uint32)
TEXT ·writeNarrowSymbols(SB), NOSPLIT, $0-52
	MOVQ e+0(FP), R15
	MOVQ w+8(FP), AX
	MOVQ bitWriter_buffer(AX), DI
	ADDQ (bitWriter_cursor+bitCursor_byteIndex)(AX), DI
	MOVQ (bitWriter_cursor+bitCursor_pending)(AX), R9
	MOVQ (bitWriter_cursor+bitCursor_pendingBits)(AX), R10
	MOVQ values_len+24(FP), R11
	MOVQ values_base+16(FP), SI
	LEAQ (SI)(R11*8), SI
	MOVQ entropyEncoder_valueSymbols(R15), R12
	ADDQ R11, R12
	NEGQ R11
	MOVL initial+40(FP), R8

value:
	// BX is the number of state bits, and CX that of extra bits.
	MOVBLZX (R12)(R11*1), R13
	MOVL    (entropyEncoder_encodings+symbolEncoding_widthBias)(R15)(R13*8), BX
	MOVBLZX (entropyEncoder_encodings+symbolEncoding_extraBits)(R15)(R13*8), CX
	MOVWLZX (entropyEncoder_encodings+symbolEncoding_stateIndex)(R15)(R13*8), R13
	ADDL    R8, BX
	SHRL    $16, BX
	BZHIL   BX, R8, DX
	SHRXL   BX, R8, R8
	ADDL    R13, R8
	ANDL    $(const_maxTableSize-1), R8
	MOVWLZX entropyEncoder_nextStates(R15)(R8*2), R8
	BZHIQ   CX, (SI)(R11*8), AX
	SHLXQ   CX, DX, DX
	ORQ     DX, AX
	SHLXQ   R10, AX, AX
	ORQ     AX, R9
	MOVQ    R9, (DI)
	ADDL    BX, CX
	ADDL    CX, R10
	MOVL    R10, AX
	ANDL    $56, AX
	ANDL    $7, R10
	SHRXQ   AX, R9, R9
	SHRL    $3, AX
	ADDQ    AX, DI
	INCQ    R11
	JNZ     value

	MOVQ w+8(FP), AX
	SUBQ bitWriter_buffer(AX), DI
	MOVQ DI, (bitWriter_cursor+bitCursor_byteIndex)(AX)
	MOVQ R9, (bitWriter_cursor+bitCursor_pending)(AX)
	MOVQ R10, (bitWriter_cursor+bitCursor_pendingBits)(AX)
	MOVL R8, state+48(FP)
	RET

// R8 is the state, and R9 the position. AX gets the 57 or more bits before it.
//
// func readNarrowValues(d *entropyDecoder, data []byte, values []uint64, start, end uint, state uint64) (position uint)
TEXT ·readNarrowValues(SB), NOSPLIT, $0-88
	MOVQ d+0(FP), R15
	LEAQ entropyDecoder_states(R15), R15
	MOVQ data_base+8(FP), SI
	MOVQ values_base+32(FP), DI
	MOVQ values_len+40(FP), R11
	MOVQ start+56(FP), R10
	MOVQ end+64(FP), R9
	MOVQ state+72(FP), R8
	ANDL $(const_maxTableSize-1), R8

value:
	CMPQ    R9, R10
	JB      stop
	LEAQ    (R8)(R8*2), R12             // a stateDecoding has three words
	LEAQ    -57(R9), AX
	SHRQ    $3, AX
	MOVL    R9, DX
	NEGL    DX
	ANDL    $7, DX
	SHLXQ   DX, (SI)(AX*1), AX
	MOVBLZX stateDecoding_stateShift(R15)(R12*8), BX
	MOVBLZX stateDecoding_totalBits(R15)(R12*8), CX
	SHRXQ   BX, AX, R8
	ANDW    stateDecoding_stateMask(R15)(R12*8), R8
	ADDW    stateDecoding_nextState(R15)(R12*8), R8
	ANDL    $(const_maxTableSize-1), R8
	SUBQ    CX, R9
	NEGL    CX
	SHRXQ   CX, AX, AX
	ANDQ    stateDecoding_extraMask(R15)(R12*8), AX
	ADDQ    stateDecoding_lowest(R15)(R12*8), AX
	MOVQ    AX, -8(DI)(R11*8)
	DECQ    R11
	JNZ     value

stop:
	MOVQ R9, position+80(FP)
	RET
