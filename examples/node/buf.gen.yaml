version: v2
clean: true
inputs:
  - directory: ../../api/src/main/protobuf
plugins:
  - local: protoc-gen-es
    out: generated
    opt: [target=js, import_extension=js]
