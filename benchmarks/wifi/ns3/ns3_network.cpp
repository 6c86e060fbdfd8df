#include "ns3_network.h"

#include <ns3/core-module.h>
#include <ns3/mobility-module.h>
#include <ns3/network-module.h>
#include <ns3/propagation-module.h>
#include <ns3/wifi-module.h>

#include <algorithm>
#include <map>
#include <unordered_map>
#include <vector>

namespace fleetbrain::sim {
namespace {

using namespace ns3;
using namespace std::chrono_literals;
using std::chrono::nanoseconds;

constexpr std::uint16_t kExperimentalEtherType = 0x88b5;
constexpr std::uint8_t kVideoPriority = 5;
constexpr std::uint16_t kGuardIntervalNs = 800;
constexpr double kTransmitPowerDbm = 20;
// Stations sense each other's energy (above -62 dBm) but decode only the access point's frames,
// which saves most of the CPU time.
constexpr double kAccessPointLossDb = 55;
constexpr double kStationLossDb = 72;
constexpr double kMinDecodedPowerDbm = -50;
// Stations associate and then negotiate their block acks in turn, one in each such interval.
constexpr nanoseconds kSetupInterval = 3ms;
constexpr nanoseconds kScanTime = 125ms;

Time to_ns3_time(nanoseconds duration) { return NanoSeconds(duration.count()); }

// Uses a fixed MCS for each peer.
class PeerRateManager : public ConstantRateWifiManager {
 public:
  static std::string register_type() {
    static const TypeId type = TypeId("fleetbrain::PeerRateManager")
                                   .SetParent<ConstantRateWifiManager>()
                                   .AddConstructor<PeerRateManager>();
    return type.GetName();
  }

  static void set_mcs(const WifiNetDevice& sender, const WifiNetDevice& peer, std::uint32_t mcs) {
    DynamicCast<PeerRateManager>(sender.GetRemoteStationManager())
        ->modes_[peer.GetMac()->GetAddress()] = HePhy::GetHeMcs(static_cast<std::uint8_t>(mcs));
  }

 private:
  WifiTxVector DoGetDataTxVector(WifiRemoteStation* peer, std::uint16_t width_mhz) override {
    WifiTxVector vector;
    vector.SetMode(modes_.at(GetAddress(peer)));
    vector.SetPreambleType(WIFI_PREAMBLE_HE_SU);
    vector.SetGuardInterval(kGuardIntervalNs);
    vector.SetChannelWidth(width_mhz);
    vector.SetNTx(GetNumberOfAntennas());
    vector.SetNss(GetNumberOfAntennas());
    vector.SetTxPowerLevel(0);
    vector.SetAggregation(GetAggregation(peer));
    return vector;
  }

  std::map<Mac48Address, WifiMode> modes_;
};

void set_mac_defaults(const Ns3Network::Options& options) {
  Config::SetDefault("ns3::WifiMacQueue::MaxSize", StringValue("100000p"));
  Config::SetDefault("ns3::WifiMacQueue::MaxDelay",
                     TimeValue(to_ns3_time(std::min<nanoseconds>(options.packet_lifetime, 24h))));
  for (const std::string name : {"MaxSsrc", "MaxSlrc"}) {
    Config::SetDefault("ns3::WifiRemoteStationManager::" + name,
                       UintegerValue(options.max_attempt_count));
  }
  // After a collision a node repeats its aggregate, without a block ack request first.
  Config::SetDefault("ns3::QosTxop::UseExplicitBarAfterMissedBlockAck", BooleanValue(false));
  Config::SetDefault("ns3::QosTxop::AddBaResponseTimeout", TimeValue(Seconds(0.1)));
  Config::SetDefault("ns3::StaWifiMac::MaxMissedBeacons", UintegerValue(1'000'000));
}

YansWifiPhyHelper make_phy_helper(const Ptr<PropagationLossModel>& loss_model,
                                  std::uint32_t spatial_streams) {
  const Ptr<YansWifiChannel> channel = YansWifiChannelHelper::Default().Create();
  channel->SetPropagationLossModel(loss_model);
  YansWifiPhyHelper phy;
  phy.SetChannel(channel);
  phy.Set("ChannelSettings", StringValue("{42, 80, BAND_5GHZ, 0}"));
  phy.Set("Antennas", UintegerValue(spatial_streams));
  phy.Set("MaxSupportedTxSpatialStreams", UintegerValue(spatial_streams));
  phy.Set("MaxSupportedRxSpatialStreams", UintegerValue(spatial_streams));
  phy.Set("TxPowerStart", DoubleValue(kTransmitPowerDbm));
  phy.Set("TxPowerEnd", DoubleValue(kTransmitPowerDbm));
  phy.SetPreambleDetectionModel("ns3::ThresholdPreambleDetectionModel", "MinimumRssi",
                                DoubleValue(kMinDecodedPowerDbm));
  return phy;
}

}  // namespace

struct Ns3Network::State {
  void create_devices() {
    const auto loss_model = CreateObject<MatrixPropagationLossModel>();
    loss_model->SetDefaultLoss(kStationLossDb);
    const YansWifiPhyHelper phy = make_phy_helper(loss_model, options.spatial_streams);
    WifiHelper wifi;
    wifi.SetStandard(WIFI_STANDARD_80211ax);
    wifi.ConfigHeOptions("GuardInterval", TimeValue(NanoSeconds(kGuardIntervalNs)));
    wifi.SetRemoteStationManager(PeerRateManager::register_type(), "ControlMode",
                                 StringValue("OfdmRate24Mbps"));
    const NodeContainer nodes(options.station_count + 1);
    MobilityHelper().Install(nodes);
    WifiMacHelper mac;
    const auto install_device = [&](std::uint32_t node_index) {
      auto device =
          DynamicCast<WifiNetDevice>(wifi.Install(phy, mac, nodes.Get(node_index)).Get(0));
      device->SetReceiveCallback(MakeCallback(&State::receive_packet, this));
      return device;
    };
    mac.SetType("ns3::ApWifiMac");
    access_point = install_device(options.station_count);
    for (std::uint32_t index = 0; index < options.station_count; ++index) {
      mac.SetType("ns3::StaWifiMac", "WaitBeaconTimeout",
                  TimeValue(to_ns3_time(kScanTime + index * kSetupInterval)));
      stations.push_back(install_device(index));
      loss_model->SetLoss(nodes.Get(index)->GetObject<MobilityModel>(),
                          access_point->GetNode()->GetObject<MobilityModel>(), kAccessPointLossDb);
    }
  }

  // NOLINTNEXTLINE(performance-unnecessary-value-param): ns-3 prescribes the signature.
  bool receive_packet(Ptr<NetDevice> /*device*/, Ptr<const Packet> packet,
                      std::uint16_t /*protocol*/, const Address& /*source*/) {
    std::uint64_t packet_id = 0;
    packet->CopyData(reinterpret_cast<std::uint8_t*>(&packet_id), sizeof(packet_id));
    if (const auto entry = handlers.extract(packet_id)) {
      entry.mapped()(get_time());
    }
    return true;
  }

  [[nodiscard]] nanoseconds get_time() const {
    return nanoseconds(Simulator::Now().GetNanoSeconds()) - time_offset;
  }

  Options options;
  Ptr<WifiNetDevice> access_point;
  std::vector<Ptr<WifiNetDevice>> stations;
  std::unordered_map<std::uint64_t, std::function<void(nanoseconds)>> handlers;  // By packet id.
  std::uint64_t next_packet_id = 0;
  nanoseconds time_offset{};
};

Ns3Network::Ns3Network(const Options& options) : state_(std::make_unique<State>()) {
  state_->options = options;
  RngSeedManager::SetRun(options.seed);
  set_mac_defaults(options);
  state_->create_devices();
  run_until(2 * kScanTime + options.station_count * kSetupInterval);
  for (std::uint32_t index = 0; index < options.station_count; ++index) {
    set_station_mcs(index, 0);
    // Two queued packets make a node negotiate a block ack agreement.
    for (const bool is_uplink : {true, true, false, false}) {
      send_packet(index, is_uplink, /*byte_count=*/100, [](nanoseconds /*time*/) {});
    }
    run_until(state_->get_time() + kSetupInterval);
  }
  run_until(state_->get_time() + kScanTime);
  NS_ABORT_MSG_UNLESS(state_->handlers.empty(),
                      state_->handlers.size() << " packets were not delivered after association");
  state_->time_offset = state_->get_time() - options.start_time;
}

Ns3Network::~Ns3Network() { Simulator::Destroy(); }

void Ns3Network::run_until(nanoseconds time) {
  if (time > state_->get_time()) {
    Simulator::Stop(to_ns3_time(time - state_->get_time()));
    Simulator::Run();
  }
}

void Ns3Network::set_station_mcs(std::uint32_t station_index, std::uint32_t mcs) {
  PeerRateManager::set_mcs(*state_->stations[station_index], *state_->access_point, mcs);
  PeerRateManager::set_mcs(*state_->access_point, *state_->stations[station_index], mcs);
}

void Ns3Network::set_rts_threshold(std::uint32_t byte_count) {
  state_->access_point->GetRemoteStationManager()->SetRtsCtsThreshold(byte_count);
  for (const Ptr<WifiNetDevice>& station : state_->stations) {
    station->GetRemoteStationManager()->SetRtsCtsThreshold(byte_count);
  }
}

void Ns3Network::send_packet(std::uint32_t station_index, bool is_uplink, std::uint32_t byte_count,
                             std::function<void(nanoseconds)> handler) {
  const std::uint64_t packet_id = state_->next_packet_id++;
  state_->handlers.emplace(packet_id, std::move(handler));
  constexpr std::uint32_t kIdBytes = sizeof(packet_id);
  const auto packet = Create<Packet>(reinterpret_cast<const std::uint8_t*>(&packet_id), kIdBytes);
  packet->AddPaddingAtEnd(byte_count - kIdBytes);
  SocketPriorityTag priority;
  priority.SetPriority(!is_uplink && state_->options.has_video_downlink ? kVideoPriority : 0);
  packet->AddPacketTag(priority);
  WifiNetDevice& station = *state_->stations[station_index];
  WifiNetDevice& access_point = *state_->access_point;
  (is_uplink ? station : access_point)
      .Send(packet, (is_uplink ? access_point : station).GetAddress(), kExperimentalEtherType);
}

}  // namespace fleetbrain::sim
