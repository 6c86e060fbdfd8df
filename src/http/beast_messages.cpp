#include "http/beast_messages.h"

namespace fleetbrain {

BeastRequest to_beast_request(const Endpoint& endpoint, const HttpRequest& request) {
  BeastRequest message;
  message.method_string(request.method);
  message.target(request.target);
  message.set(boost::beast::http::field::host, format_endpoint(endpoint));
  for (const HttpHeader& header : request.headers) {
    message.set(header.name, header.value);
  }
  message.body() = request.body;
  message.prepare_payload();
  return message;
}

HttpResponse from_beast_response(BeastResponse message) {
  HttpResponse response{.status = static_cast<int>(message.result_int()),
                        .body = std::move(message.body())};
  for (const auto& field : message) {
    response.headers.push_back({std::string(field.name_string()), std::string(field.value())});
  }
  return response;
}

}  // namespace fleetbrain
