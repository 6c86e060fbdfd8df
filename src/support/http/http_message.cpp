#include "support/http/http_message.h"

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/status.hpp>
#include <nlohmann/json.hpp>

namespace fleetbrain {

std::optional<std::string_view> find_header(const std::vector<HttpHeader>& headers,
                                            std::string_view name) {
  for (const HttpHeader& header : headers) {
    if (boost::beast::iequals(header.name, name)) {
      return header.value;
    }
  }
  return std::nullopt;
}

HttpResponse make_json_response(int status, std::string body) {
  return {status, {{"Content-Type", "application/json"}}, std::move(body)};
}

HttpResponse make_problem_response(int status, std::string_view detail) {
  namespace http = boost::beast::http;
  const std::string title = http::obsolete_reason(http::int_to_status(status));
  const nlohmann::ordered_json problem{{"title", title}, {"status", status}, {"detail", detail}};
  HttpResponse response{
      status,
      {{"Content-Type", "application/problem+json"}},
      problem.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n'};
  if (status == 429 || status == 503) {
    response.headers.push_back({"Retry-After", "1"});
  }
  return response;
}

}  // namespace fleetbrain
