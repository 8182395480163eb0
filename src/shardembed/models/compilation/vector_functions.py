"""Inline C++ replacements for the slowest vector functions that Inductor's kernels call."""

import re

# PyTorch's `exp` is a call, around which a loop must save all its vectors. Its masks are converted
# one element at a time.
FUNCTION_SOURCE = """
using FloatMask = at::vec::VecMask<float, 1>;
template <typename T> inline T compute_exponential(const T& x) { return x.exp(); }
template <typename... T> inline FloatMask load_mask(T... x) { return FloatMask::from(x...); }

#ifdef CPU_CAPABILITY_AVX512
inline at::vec::Vectorized<float> compute_exponential(const at::vec::Vectorized<float>& input) {
    // The second operand of min and max is their result if it is NaN.
    __m512 x = _mm512_max_ps(_mm512_set1_ps(-200), _mm512_min_ps(_mm512_set1_ps(200), input));
    __m512 exponent = _mm512_roundscale_ps(x * 1.44269504f, _MM_FROUND_NO_EXC);
    x = _mm512_fmadd_ps(exponent, _mm512_set1_ps(-0.693145752f), x);
    x = _mm512_fmadd_ps(exponent, _mm512_set1_ps(-1.42860677e-6f), x);
    __m512 sum = _mm512_set1_ps(1.f / 5040);
    for (float coefficient : {1.f / 720, 1.f / 120, 1.f / 24, 1.f / 6, 0.5f, 1.f, 1.f})
        sum = _mm512_fmadd_ps(sum, x, _mm512_set1_ps(coefficient));
    return _mm512_scalef_ps(sum, exponent);
}

inline FloatMask load_mask(const bool* values, int64_t count = 16) {
    __m128i bytes = _mm_maskz_loadu_epi8((1 << count) - 1, values);
    __m512i lanes = _mm512_sub_epi32(_mm512_setzero_si512(), _mm512_cvtepu8_epi32(bytes));
    return FloatMask(at::vec::Vectorized<float>(_mm512_castsi512_ps(lanes)));
}
#else
inline at::vec::Vectorized<float> compute_exponential(const at::vec::Vectorized<float>& input) {
    __m256 x = _mm256_max_ps(_mm256_set1_ps(-170), _mm256_min_ps(_mm256_set1_ps(170), input));
    __m256 exponent = _mm256_round_ps(x * 1.44269504f, _MM_FROUND_NO_EXC);
    x = _mm256_fmadd_ps(exponent, _mm256_set1_ps(-0.693145752f), x);
    x = _mm256_fmadd_ps(exponent, _mm256_set1_ps(-1.42860677e-6f), x);
    __m256 sum = _mm256_set1_ps(1.f / 5040);
    for (float coefficient : {1.f / 720, 1.f / 120, 1.f / 24, 1.f / 6, 0.5f, 1.f, 1.f})
        sum = _mm256_fmadd_ps(sum, x, _mm256_set1_ps(coefficient));
    // Each half of the exponent is that of a normal number.
    __v8si whole = (__v8si)_mm256_cvtps_epi32(exponent), half = whole >> 1;
    return sum * (__m256)(half + 127 << 23) * (__m256)(whole - half + 127 << 23);
}

inline FloatMask load_mask(const bool* values, int64_t count = 8) {
    uint64_t bytes = 0;
    if (count >= 8) std::memcpy(&bytes, values, 8);
    else while (count-- > 0) bytes = bytes << 8 | values[count];
    __v8si lanes = -(__v8si)_mm256_cvtepu8_epi32(_mm_cvtsi64_si128(bytes));
    return FloatMask(at::vec::Vectorized<float>((__m256)lanes));
}
#endif
inline FloatMask load_mask(bool* values, int64_t count = FloatMask::size()) {
    return load_mask(static_cast<const bool*>(values), count);
}
"""
SUBSTITUTIONS = {
    r"(?<![\w.])(tmp\d+(?:\.neg\(\))?)\.exp\(\)": r"compute_exponential(\1)",
    r"at::vec::VecMask<float,1>::from\((?=\w+_ptr)": "load_mask(",
}


def substitute_functions(source: str) -> str:
    for pattern, replacement in SUBSTITUTIONS.items():
        source = re.sub(pattern, replacement, source)
    return source
