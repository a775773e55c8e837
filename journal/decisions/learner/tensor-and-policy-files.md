# Tensor and policy files

Uploads and policies are hashed, so equal contents need equal bytes. Both also arrive from machines that we do not control.

- `safetensors::serialize` writes metadata in `HashMap` order, so we write the header from sorted maps.
- `SafeTensors::read_metadata` (0.8.0) adds the header and data lengths without an overflow check, and accepts a 100 MB
  header. We deserialize its `Metadata` type, which validates offsets and shapes, check the length ourselves, and limit
  the header to 1 MiB.
- A network is one flat tensor, not one per layer, so it is evaluated straight from the upload's bytes. Parsing and
  checking 240 heads of 6.6 MB for non-finite values took 25 ms on 8 cores.
- `Policy::from_onnx` does not interpret graphs. It reads the architecture from the metadata, builds the graph that we
  would export, and refuses the file if the two differ. An interpreter would accept more files, but could disagree with
  onnxruntime without notice.
- A test that truncates a policy at every length found that a cut between two metadata entries is valid protobuf, and
  silently dropped the later entries. The required entry is now written last.
