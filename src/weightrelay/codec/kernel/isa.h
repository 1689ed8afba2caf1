/* The instruction set that the hot loops use, chosen at run time. Each gives the same bytes. */
#pragma once

typedef enum { PORTABLE, AVX2, AVX512 } Isa;

extern Isa isa;

#if defined(__x86_64__) && defined(__GNUC__)
#define HAS_X86 1
/* What NEON has too: a shuffle of bytes, and a product of 32-bit lanes. */
#define FOR_PORTABLE __attribute__((target("sse4.1")))
#define FOR_AVX2 __attribute__((target("avx2,bmi,bmi2,lzcnt,popcnt")))
#define FOR_AVX512                                                                                 \
    __attribute__((target("avx2,bmi,bmi2,lzcnt,popcnt,avx512f,avx512bw,avx512dq,avx512vl,"         \
                          "avx512cd,avx512vbmi,avx512vbmi2,avx512vpopcntdq")))
#define FOR_THIS_ISA(it) (isa == AVX512 ? it##_avx512 : isa == AVX2 ? it##_avx2 : it##_portable)

static inline Isa best_isa(void) {
    if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) return PORTABLE;
    /* Every processor that has VBMI2 has the rest. */
    return __builtin_cpu_supports("avx512vbmi2") ? AVX512 : AVX2;
}
#else
#define HAS_X86 0
#define FOR_PORTABLE
#define FOR_THIS_ISA(it) it##_portable
static inline Isa best_isa(void) { return PORTABLE; }
#endif
