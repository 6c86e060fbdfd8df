#include <array>

#include "api/routes.h"

namespace fleetbrain {
namespace {

struct WebFile {
  std::string_view name;
  std::string_view content;
};

constexpr std::array kWebFiles = {
#include "web_files.inc"
};

std::string get_content_type(std::string_view name) {
  if (name.ends_with(".html")) {
    return "text/html; charset=utf-8";
  }
  return name.ends_with(".css") ? "text/css; charset=utf-8" : "text/javascript; charset=utf-8";
}

HttpResponse make_file_response(const WebFile& file) {
  return {200,
          {{"Content-Type", get_content_type(file.name)},
           {"Cache-Control", "no-cache"},
           {"X-Content-Type-Options", "nosniff"},
           {"Content-Security-Policy",
            "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'"}},
          std::string(file.content)};
}

}  // namespace

// The files hold no data, so they need no token. The page sends one with its API requests.
void add_dashboard_routes(ApiHandler& api) {
  for (const WebFile& file : kWebFiles) {
    api.add_route({"GET",
                   file.name == "index.html" ? "/" : std::string("/dashboard/").append(file.name),
                   std::nullopt,
                   {},
                   [&file](const RouteRequest& request, const HttpCallback& callback) -> Result<> {
                     callback(request.now, make_file_response(file));
                     return {};
                   }});
  }
}

}  // namespace fleetbrain
