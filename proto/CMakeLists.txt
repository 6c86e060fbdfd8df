# Generated headers are included as "proto/<name>.pb.h". The robot library links only
# fleetbrain::robot_proto; every other schema belongs to fleetbrain::proto.

function(fleetbrain_add_proto_library name)
  add_library(fleetbrain_${name} STATIC)
  add_library(fleetbrain::${name} ALIAS fleetbrain_${name})
  set_target_properties(fleetbrain_${name} PROPERTIES EXPORT_NAME ${name})
  foreach(schema IN LISTS ARGN)
    get_filename_component(stem ${schema} NAME_WE)
    set(output ${PROJECT_BINARY_DIR}/generated/proto/${stem}.pb)
    add_custom_command(OUTPUT ${output}.cc ${output}.h
      COMMAND protobuf::protoc --cpp_out=${PROJECT_BINARY_DIR}/generated
              --proto_path=${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR}/${schema}
      DEPENDS ${schema})
    target_sources(fleetbrain_${name} PRIVATE ${output}.cc)
  endforeach()
  target_include_directories(fleetbrain_${name} SYSTEM PUBLIC
                             $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/generated>)
  target_link_libraries(fleetbrain_${name} PUBLIC protobuf::libprotobuf-lite)
endfunction()

file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated/proto)
file(GLOB schemas CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.proto)
file(GLOB robot_schemas CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} robot*.proto)
list(REMOVE_ITEM schemas ${robot_schemas})

fleetbrain_add_proto_library(robot_proto ${robot_schemas})
# A recording embeds its schemas, from "proto/<name>.descriptors.inc".
foreach(schema robot_control.proto robot_recording.proto foxglove/images.proto)
  get_filename_component(stem ${schema} NAME_WE)
  set(output ${PROJECT_BINARY_DIR}/generated/proto/${stem}.descriptors)
  add_custom_command(OUTPUT ${output}.inc
    COMMAND protobuf::protoc --descriptor_set_out=${output} --include_imports
            --proto_path=${PROJECT_SOURCE_DIR} --proto_path=${Protobuf_INCLUDE_DIR}
            ${CMAKE_CURRENT_SOURCE_DIR}/${schema}
    COMMAND ${CMAKE_COMMAND} -Dinput=${output} -P ${PROJECT_SOURCE_DIR}/cmake/embed_bytes.cmake
    DEPENDS ${schema} ${robot_schemas})
  target_sources(fleetbrain_robot_proto PRIVATE ${output}.inc)
endforeach()
if(NOT FLEETBRAIN_SDK_ONLY)
  fleetbrain_add_proto_library(proto ${schemas})
  target_link_libraries(fleetbrain_proto PUBLIC fleetbrain::robot_proto)
endif()
