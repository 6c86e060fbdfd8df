#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "api/http.h"
#include "common/endpoint.h"

// A client's conversions to and from Beast's messages.
namespace fleetbrain {

using BeastRequest = boost::beast::http::request<boost::beast::http::string_body>;
using BeastResponse = boost::beast::http::response<boost::beast::http::string_body>;

inline constexpr std::uint64_t kMaxResponseBytes = 256 << 20;

BeastRequest to_beast_request(const Endpoint& endpoint, const HttpRequest& request);
HttpResponse from_beast_response(BeastResponse message);

}  // namespace fleetbrain
