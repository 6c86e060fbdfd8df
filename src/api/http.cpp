#include "api/http.h"

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/status.hpp>

#include "api/json_writer.h"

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
  HttpResponse response{status,
                        {{"Content-Type", "application/problem+json"}},
                        JsonWriter()
                            .begin_object()
                            .add_string("title", title)
                            .add_number("status", status)
                            .add_string("detail", detail)
                            .end_object()
                            .finish_text()};
  if (status == 429 || status == 503) {
    response.headers.push_back({"Retry-After", "1"});
  }
  return response;
}

}  // namespace fleetbrain
