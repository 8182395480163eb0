"""The ATen operators for which Inductor generates code. A program calls ATen for all others.

tests/models/compilation/test_operators.py compares each with ATen, on boundary, out-of-range and
non-finite values. A name includes the in-place form.
"""

# Their results have the bits of ATen's.
EXACT_NAMES = frozenset(
    """
    _to_copy abs add all amax amin any argmax argmin bitwise_and bitwise_not bitwise_or bitwise_xor
    cat ceil clamp clamp_max clamp_min clone constant_pad_nd copy diagonal_backward div embedding
    empty empty_like eq eye fill flip floor full full_like gather ge gt index index_select isinf
    isnan le lift_fresh_copy logical_and logical_not logical_or logical_xor lt masked_fill max
    maximum min minimum mul ne neg new_empty new_empty_strided new_full new_ones new_zeros ones
    ones_like reciprocal relu repeat roll round rsub scalar_tensor select_backward sgn sign
    slice_backward stack sub threshold_backward tril triu trunc where zero zeros zeros_like
    """.split()  # noqa: SIM905
)
# Their results differ from ATen's in rounding, so they are exact for integers.
ROUNDED_NAMES = frozenset(
    """
    _log_softmax _log_softmax_backward_data _native_batch_norm_legit
    _native_batch_norm_legit_no_training _prelu_kernel _prelu_kernel_backward _safe_softmax _softmax
    _softmax_backward_data addcdiv addcmul addmm arange atan baddbmm
    binary_cross_entropy_with_logits bmm celu convolution convolution_backward cos cumsum dot elu
    elu_backward embedding_dense_backward erf exp expm1 gelu gelu_backward glu glu_backward
    hardsigmoid hardsigmoid_backward hardswish hardswish_backward hardtanh hardtanh_backward
    huber_loss huber_loss_backward index_add index_put leaky_relu leaky_relu_backward lerp
    linalg_vector_norm linspace log log10 log1p log2 log_sigmoid_backward log_sigmoid_forward
    logsumexp mean mish mish_backward mm mse_loss mse_loss_backward mv nan_to_num
    native_batch_norm_backward native_dropout_backward native_group_norm native_group_norm_backward
    native_layer_norm native_layer_norm_backward nll_loss_backward nll_loss_forward pow rsqrt
    scatter scatter_add sigmoid sigmoid_backward silu silu_backward sin smooth_l1_loss
    softplus softplus_backward sqrt std sum tanh tanh_backward unfold_backward
    var var_mean
    """.split()  # noqa: SIM905
)
# Generated code only for an integer tensor and a positive Python integer.
INTEGER_DIVISION_NAMES = frozenset({"div", "floor_divide", "fmod", "remainder"})
# They have floating-point results, and a jump at which one bit of an argument selects the side.
STEP_NAMES = frozenset({"ceil", "floor", "round", "sgn", "sign", "trunc"})
# The generated code may write to the first argument while it still reads it as another one.
SCATTER_NAMES = frozenset({"index_add", "index_put", "scatter", "scatter_add"})
# ATen rejects a negative value in their third argument, and the generated code would wrap it.
NON_NEGATIVE_INDEX_NAMES = frozenset({"index_add", "index_select", "scatter", "scatter_add"})
