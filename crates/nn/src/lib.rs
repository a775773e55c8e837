//! Dense networks on SIMD kernels, with Adam, safetensors and ONNX.
