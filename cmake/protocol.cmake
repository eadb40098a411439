include_guard()

# Builds a .proto file of the current folder as the library kestrel_<name>_protocol.
# Its headers are included as "<folder>/<name>.pb.h" and "<folder>/<name>.grpc.pb.h".
function(kestrel_protocol name)
  find_program(PROTOC protoc REQUIRED)
  find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)
  pkg_check_modules(grpc REQUIRED IMPORTED_TARGET GLOBAL grpc++ protobuf)
  set(source ${CMAKE_CURRENT_SOURCE_DIR}/${name}.proto)
  set(root ${PROJECT_BINARY_DIR}/src)
  set(stem ${CMAKE_CURRENT_BINARY_DIR}/${name})
  add_custom_command(
    OUTPUT ${stem}.pb.cc ${stem}.pb.h ${stem}.grpc.pb.cc ${stem}.grpc.pb.h
    COMMAND ${PROTOC} -I${PROJECT_SOURCE_DIR}/src --cpp_out=${root} --grpc_out=${root}
            --plugin=protoc-gen-grpc=${GRPC_PLUGIN} ${source}
    DEPENDS ${source})
  add_custom_target(${name}_headers DEPENDS ${stem}.pb.h)
  add_dependencies(protocols ${name}_headers)
  add_library(kestrel_${name}_protocol STATIC ${stem}.pb.cc ${stem}.grpc.pb.cc)
  target_compile_options(kestrel_${name}_protocol PRIVATE -w)
  target_include_directories(kestrel_${name}_protocol SYSTEM PUBLIC ${root})
  target_link_libraries(kestrel_${name}_protocol PUBLIC PkgConfig::grpc ${ARGN})
endfunction()
