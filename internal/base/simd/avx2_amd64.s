//go:build !purego

#include "textflag.h"

// CONSTANT defines a vector with the same value in all 32 bytes.
#define CONSTANT(name, value) \
	DATA name<>+0(SB)/8, $(value*0x0101010101010101); \
	DATA name<>+8(SB)/8, $(value*0x0101010101010101); \
	DATA name<>+16(SB)/8, $(value*0x0101010101010101); \
	DATA name<>+24(SB)/8, $(value*0x0101010101010101); \
	GLOBL name<>(SB), RODATA|NOPTR, $32

CONSTANT(lowNibble, 0x0F)
CONSTANT(lastControl, 0x1F)
CONSTANT(caseBit, 0x20)
CONSTANT(quote, 0x22)
CONSTANT(beforeZero, 0x2F)
CONSTANT(backslash, 0x5C)
CONSTANT(beforeA, 0x60)
CONSTANT(letterN, 0x6E)
CONSTANT(letterR, 0x72)
CONSTANT(letterT, 0x74)
CONSTANT(letterU, 0x75)
CONSTANT(letterZ, 0x7A)

// func skipTextAVX2(data []byte, index int) int
TEXT ·skipTextAVX2(SB), NOSPLIT, $0-40
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), DX
	MOVQ index+24(FP), AX
	SUBQ $32, DX // An iteration reads 33 bytes.

loop:
	CMPQ      AX, DX
	JGE       done
	VMOVDQU   (SI)(AX*1), Y0
	VMOVDQU   1(SI)(AX*1), Y1
	VPCMPEQB  letterN<>(SB), Y1, Y2
	VPCMPEQB  letterR<>(SB), Y1, Y3
	VPCMPEQB  letterT<>(SB), Y1, Y1
	VPOR      Y2, Y3, Y2
	VPOR      Y2, Y1, Y1
	VPCMPEQB  backslash<>(SB), Y0, Y2
	VPANDN    Y2, Y1, Y1                // A backslash before no n, r or t.
	VPMINUB   lastControl<>(SB), Y0, Y2
	VPCMPEQB  Y2, Y0, Y2                // A control character.
	VPCMPEQB  quote<>(SB), Y0, Y0
	VPOR      Y2, Y0, Y0
	VPOR      Y1, Y0, Y0
	VPMOVMSKB Y0, BX
	TESTL     BX, BX
	JNZ       found
	ADDQ      $32, AX
	JMP       loop

found:
	TZCNTL BX, BX // Runs as BSF, with the same result, on a processor without BMI1.
	ADDQ   BX, AX

done:
	VZEROUPPER
	MOVQ AX, ret+32(FP)
	RET

// LOOKUP sets result to the buckets that table holds for the 32 bytes at offset(SI).
#define LOOKUP(offset, table, result) \
	VPAND   offset(SI), Y12, result; \
	VPSHUFB result, table, result

// func markCandidatesAVX2(masks []uint64, text *byte, heads *Heads) bool
TEXT ·markCandidatesAVX2(SB), NOSPLIT, $0-41
	MOVQ           masks_base+0(FP), DI
	MOVQ           masks_len+8(FP), CX
	MOVQ           text+24(FP), SI
	MOVQ           heads+32(FP), AX
	VBROADCASTI128 (AX), Y8
	VBROADCASTI128 16(AX), Y9
	VBROADCASTI128 32(AX), Y10
	VBROADCASTI128 48(AX), Y11
	VMOVDQU        lowNibble<>(SB), Y12
	VMOVDQU        backslash<>(SB), Y13
	VMOVDQU        caseBit<>(SB), Y14
	VPXOR          Y7, Y7, Y7
	SHLQ           $1, CX               // An iteration writes half a mask.
	XORL           DX, DX               // The OR of all masks.

loop:
	LOOKUP(0, Y8, Y1)
	LOOKUP(1, Y9, Y2)
	LOOKUP(2, Y10, Y3)
	LOOKUP(3, Y11, Y4)
	VPAND    Y1, Y2, Y1
	VPAND    Y3, Y4, Y3
	VPAND    Y1, Y3, Y1
	VPCMPEQB Y7, Y1, Y1 // In no bucket.

	VPOR     -1(SI), Y14, Y2
	VPCMPGTB letterZ<>(SB), Y2, Y3
	VPCMPGTB beforeA<>(SB), Y2, Y2
	VPANDN   Y2, Y3, Y2            // After a letter...
	VPCMPEQB -2(SI), Y13, Y3
	VPANDN   Y2, Y3, Y2            // ...that does not end an escape.
	VPOR     Y2, Y1, Y1

	VMOVDQU  (SI), Y0
	VPCMPGTB beforeZero<>(SB), Y0, Y2
	VPANDN   Y2, Y1, Y1               // A head.

	VMOVDQU  1(SI), Y2
	VPCMPEQB letterU<>(SB), Y2, Y2
	VPCMPEQB Y13, Y0, Y3
	VPAND    Y2, Y3, Y2            // A backslash before a u.
	VPADDB   Y0, Y0, Y3
	VPAND    Y0, Y3, Y3            // Both high bits set: the first byte of a multi-byte character.
	VPOR     Y2, Y1, Y1
	VPOR     Y3, Y1, Y1

	VPMOVMSKB Y1, AX
	MOVL      AX, (DI)
	ORL       AX, DX
	ADDQ      $32, SI
	ADDQ      $4, DI
	DECQ      CX
	JNZ       loop

	VZEROUPPER
	TESTL DX, DX
	SETNE ret+40(FP)
	RET

// highNibbleBits maps the high nibble of an ASCII byte to its bit in a Set.
DATA highNibbleBits<>+0(SB)/8, $0x8040201008040201
DATA highNibbleBits<>+8(SB)/8, $0
GLOBL highNibbleBits<>(SB), RODATA|NOPTR, $16

// func findMemberAVX2(data []byte, index int, set *Set) int
TEXT ·findMemberAVX2(SB), NOSPLIT, $0-48
	MOVQ           data_base+0(FP), SI
	MOVQ           data_len+8(FP), DX
	MOVQ           index+24(FP), AX
	MOVQ           set+32(FP), BX
	VBROADCASTI128 (BX), Y4
	VBROADCASTI128 highNibbleBits<>(SB), Y5
	VPXOR          Y6, Y6, Y6
	SUBQ           $32, DX // An iteration reads 33 bytes.

loop:
	CMPQ      AX, DX
	JGE       done
	VMOVDQU   (SI)(AX*1), Y0
	VMOVDQU   1(SI)(AX*1), Y1
	VPCMPEQB  letterU<>(SB), Y1, Y1
	VPCMPEQB  backslash<>(SB), Y0, Y2
	VPAND     Y2, Y1, Y1              // A backslash before a u.
	VPSRLW    $4, Y0, Y2
	VPAND     lowNibble<>(SB), Y2, Y2
	VPSHUFB   Y2, Y5, Y2
	VPSHUFB   Y0, Y4, Y0              // Zero for a byte that is not ASCII.
	VPAND     Y2, Y0, Y0
	VPOR      Y1, Y0, Y0
	VPCMPEQB  Y6, Y0, Y0
	VPMOVMSKB Y0, BX
	XORL      $0xFFFFFFFF, BX
	JNZ       found
	ADDQ      $32, AX
	JMP       loop

found:
	TZCNTL BX, BX
	ADDQ   BX, AX

done:
	VZEROUPPER
	MOVQ AX, ret+40(FP)
	RET

// MARK_ABSENT sets each byte of result to 0xFF if that of text is ASCII and not in set. It overwrites Y3.
#define MARK_ABSENT(text, set, result) \
	VPSRLW   $4, text, Y3;         \
	VPAND    Y7, Y3, Y3;           \
	VPSHUFB  Y3, Y5, Y3;           \
	VPSHUFB  text, set, result;    \
	VPAND    Y3, result, result;   \
	VPCMPEQB Y6, result, result;   \
	VPANDN   result, text, result

// func findTrigramAVX2(data []byte, index int, trigrams *Trigrams) int
TEXT ·findTrigramAVX2(SB), NOSPLIT, $0-48
	MOVQ           data_base+0(FP), SI
	MOVQ           data_len+8(FP), DX
	MOVQ           index+24(FP), AX
	MOVQ           trigrams+32(FP), BX
	VBROADCASTI128 (BX), Y8
	VBROADCASTI128 16(BX), Y9
	VBROADCASTI128 32(BX), Y10
	VBROADCASTI128 highNibbleBits<>(SB), Y5
	VMOVDQU        lowNibble<>(SB), Y7
	VPXOR          Y6, Y6, Y6
	SUBQ           $33, DX // An iteration reads 34 bytes.

loop:
	CMPQ      AX, DX
	JGE       done
	VMOVDQU   (SI)(AX*1), Y0
	VMOVDQU   1(SI)(AX*1), Y1
	VMOVDQU   2(SI)(AX*1), Y2
	MARK_ABSENT(Y0, Y8, Y11)
	MARK_ABSENT(Y1, Y9, Y12)
	MARK_ABSENT(Y2, Y10, Y13)
	VPOR      Y11, Y12, Y12
	VPOR      Y13, Y12, Y12
	VPANDN    Y12, Y1, Y12    // Only the high bit of each byte counts.
	VPMOVMSKB Y12, BX
	XORL      $0xFFFFFFFF, BX
	JNZ       found
	ADDQ      $32, AX
	JMP       loop

found:
	TZCNTL BX, BX
	ADDQ   BX, AX

done:
	VZEROUPPER
	MOVQ AX, ret+40(FP)
	RET
