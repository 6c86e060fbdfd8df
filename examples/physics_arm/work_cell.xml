<!-- A 7-joint arm with a parallel gripper, one 0.4 kg box and two bins. -->
<mujoco model="work_cell">
  <compiler angle="radian"/>
  <option timestep="0.001" integrator="implicitfast" cone="elliptic" impratio="10"
          noslip_iterations="2"/>
  <statistic center="0.3 0 0.3" extent="1"/>
  <visual>
    <global offwidth="640" offheight="480"/>
    <quality shadowsize="4096"/>
    <map znear="0.005" shadowclip="3"/>
    <headlight ambient="0.45 0.45 0.45" diffuse="0.3 0.3 0.3" specular="0 0 0"/>
  </visual>
  <default>
    <default class="arm">
      <joint range="-2.9 2.9" armature="0.1" damping="1" frictionloss="0.2"/>
      <geom contype="0" conaffinity="0" density="900" rgba="0.93 0.93 0.95 1"/>
      <!-- kv / kp is the servo lag: 40 ms. -->
      <position kp="4000" kv="160" forcerange="-87 87"/>
      <default class="housing">
        <geom type="cylinder" zaxis="0 1 0" rgba="0.95 0.62 0.15 1"/>
      </default>
    </default>
    <default class="finger">
      <joint type="slide" range="0 0.04" armature="0.1" damping="5"/>
      <geom type="box" size="0.012 0.005 0.035" condim="4" friction="1 0.01" solref="0.004 1"
            solimp="0.98 0.999 0.001" contype="0" rgba="0.2 0.2 0.2 1"/>
    </default>
  </default>
  <worldbody>
    <light directional="true" pos="0.7 -0.6 2.5" dir="-0.3 0.25 -1" diffuse="0.45 0.45 0.45" specular="0 0 0"/>
    <geom name="table" type="plane" size="30 30 0.1" rgba="0.7 0.72 0.74 1"/>
    <site name="red_bin" type="box" pos="0.52 0.24 0" size="0.06 0.06 0.002" rgba="0.8 0.55 0.55 1"/>
    <site name="blue_bin" type="box" pos="0.37 0.27 0" size="0.06 0.06 0.002" rgba="0.55 0.6 0.8 1"/>
    <camera name="overhead" pos="0.95 0 0.75" xyaxes="0 1 0 -0.83 0 0.55" fovy="50"/>
    <camera name="video" pos="1.42 0.99 0.83" xyaxes="-0.67 0.74 0 -0.28 -0.25 0.925" fovy="36"/>
    <geom class="arm" type="cylinder" size="0.09 0.03" pos="0 0 0.03" rgba="0.25 0.25 0.27 1"/>
    <body pos="0 0 0.06" childclass="arm" gravcomp="1">
      <joint name="base" axis="0 0 1"/>
      <geom type="cylinder" fromto="0 0 0 0 0 0.24" size="0.06"/>
      <body pos="0 0 0.24" gravcomp="1">
        <joint name="shoulder" axis="0 1 0"/>
        <geom class="housing" size="0.068 0.07"/>
        <body gravcomp="1">
          <joint name="upper_arm" axis="0 0 1"/>
          <geom type="capsule" fromto="0 0 0 0 0 0.38" size="0.048"/>
          <body pos="0 0 0.38" gravcomp="1">
            <joint name="elbow" axis="0 1 0"/>
            <geom class="housing" size="0.056 0.06"/>
            <body gravcomp="1">
              <joint name="forearm" axis="0 0 1"/>
              <geom type="capsule" fromto="0 0 0 0 0 0.36" size="0.038"/>
              <body pos="0 0 0.36" gravcomp="1">
                <joint name="wrist" axis="0 1 0"/>
                <geom class="housing" size="0.045 0.048"/>
                <body name="hand" pos="0 0 0.1" gravcomp="1">
                  <joint name="flange" axis="0 0 1"/>
                  <geom type="cylinder" fromto="0 0 -0.1 0 0 0" size="0.032"/>
                  <geom type="box" size="0.022 0.058 0.016" pos="0 0 0.014"/>
                  <site name="tool" pos="0 0 0.085" rgba="0 0 0 0"/>
                  <camera name="wrist" pos="-0.06 0 0.02" xyaxes="0 1 0 0.8 0 -0.6" fovy="60"/>
                  <body pos="0 0.005 0.065" childclass="finger" gravcomp="1">
                    <joint name="left_finger" axis="0 1 0"/>
                    <geom/>
                    <site name="finger_pad" type="box" size="0.014 0.007 0.037" rgba="0 0 0 0"/>
                  </body>
                  <body pos="0 -0.005 0.065" childclass="finger" gravcomp="1">
                    <joint name="right_finger" axis="0 -1 0"/>
                    <geom/>
                  </body>
                </body>
              </body>
            </body>
          </body>
        </body>
      </body>
    </body>
    <body name="item" pos="0.45 -0.22 0.025">
      <freejoint name="item"/>
      <geom name="item" type="box" size="0.025 0.02 0.025" mass="0.4"/>
    </body>
  </worldbody>
  <tendon>
    <fixed name="opening">
      <joint joint="left_finger" coef="1"/>
      <joint joint="right_finger" coef="1"/>
    </fixed>
  </tendon>
  <equality>
    <joint joint1="left_finger" joint2="right_finger" solref="0.004 1"/>
  </equality>
  <actuator>
    <position class="arm" name="base" joint="base"/>
    <position class="arm" name="shoulder" joint="shoulder"/>
    <position class="arm" name="upper_arm" joint="upper_arm"/>
    <position class="arm" name="elbow" joint="elbow"/>
    <position class="arm" name="forearm" joint="forearm"/>
    <position class="arm" name="wrist" joint="wrist"/>
    <position class="arm" name="flange" joint="flange"/>
    <!-- The gripping force is 1.3 N for each millimetre of error. -->
    <position name="gripper" tendon="opening" kp="1300" kv="40" forcerange="-70 70"/>
  </actuator>
  <sensor>
    <touch name="gripping_force" site="finger_pad"/>
  </sensor>
</mujoco>
