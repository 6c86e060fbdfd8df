#include "config/secrets.h"

#include <gmock/gmock.h>

#include "fixtures/temporary_directory.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

namespace fs = std::filesystem;

class SecretsTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(create_secrets(directory, {"10.0.0.1", "brain.example"})); }

  TemporaryDirectory parent;
  fs::path directory = parent.get_path() / "secrets";
};

TEST_F(SecretsTest, OnlyTheOwnerCanRead) {
  EXPECT_EQ(fs::status(directory).permissions(), fs::perms::owner_all);
  int file_count = 0;
  for (const auto& entry : fs::directory_iterator(directory)) {
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write);
    ++file_count;
  }
  EXPECT_EQ(file_count, 5);
}

TEST_F(SecretsTest, NeverOverwrites) {
  const SecretKey secret = *load_cluster_secret(directory);
  EXPECT_FALSE(create_secrets(directory));
  EXPECT_EQ(*load_cluster_secret(directory), secret);
}

TEST_F(SecretsTest, StoresOnlyTheHashOfTheAdminToken) {
  const std::string token = *read_secret_file(directory / kAdminTokenFileName);
  const std::vector<ApiToken> tokens = *load_api_tokens(directory);
  ASSERT_EQ(tokens.size(), 1);
  EXPECT_EQ(tokens[0].hash, hash_api_token(token));
  EXPECT_EQ(tokens[0].role, ApiRole::kAdmin);
  EXPECT_EQ(read_file(directory / kTokensFileName)->find(token), std::string::npos);
}

TEST_F(SecretsTest, ReadsAKeySavedByAnEditorAndRefusesAShortOne) {
  const fs::path path = directory / kClusterSecretFileName;
  ASSERT_TRUE(replace_file(path, "\xEF\xBB\xBF" + std::string(64, 'F') + "\r\n\r\n"));
  EXPECT_THAT(*load_cluster_secret(directory), testing::Each(0xff));
  ASSERT_TRUE(replace_file(path, std::string(62, 'f')));
  EXPECT_FALSE(load_cluster_secret(directory));
}

}  // namespace
}  // namespace fleetbrain
