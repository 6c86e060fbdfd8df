#pragma once

#include <sys/socket.h>

#include <cstring>
#include <optional>

// The ancillary data of recvmsg and sendmsg.
namespace fleetbrain {

template <typename Value>
std::optional<Value> find_control_message(msghdr& header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == level && control->cmsg_type == type) {
      Value value;
      std::memcpy(&value, CMSG_DATA(control), sizeof(value));
      return value;
    }
  }
  return std::nullopt;
}

// `header.msg_control` must have a capacity of CMSG_SPACE(sizeof(Value)) more bytes.
template <typename Value>
void append_control_message(msghdr& header, int level, int type, const Value& value) {
  auto* control =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  header.msg_controllen += CMSG_SPACE(sizeof(value));
  control->cmsg_len = CMSG_LEN(sizeof(value));
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
}

}  // namespace fleetbrain
